package io.anabranch.branching.production;

import java.time.Duration;

/** How much change log a production shard keeps for its mirror. No reader can make it keep more. */
public record LogRetention(long bytes, Duration age) {}
