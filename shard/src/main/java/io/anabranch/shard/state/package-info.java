/** A shard's replicated state, and applying the log to it on every replica. */
package io.anabranch.shard.state;
