package io.anabranch.catalog.state;

import java.time.Instant;

/** Who did something, and when. */
public record Act(String user, Instant time) {}
