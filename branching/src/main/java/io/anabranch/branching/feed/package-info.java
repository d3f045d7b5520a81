/** Reads production's log on a branch shard's leader, and logs what the mirror is to apply. */
package io.anabranch.branching.feed;
