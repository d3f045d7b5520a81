/** The replicated state of a branch shard, and the commands that change it. */
package io.anabranch.branching.mirror;
