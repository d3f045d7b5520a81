/** A leader's part in a change of schema: checking that it is ready, voting and swapping. */
package io.anabranch.shard.switching;
