package io.anabranch.checker.faults;

import java.util.SplittableRandom;

/** A fault at its place in a lane: the calm before it, and the source of its choices. */
public record Turn(Scenario scenario, int calmMillis, SplittableRandom random) {}
