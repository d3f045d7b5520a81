/** Runs statements on a shard's leader, a little at a time. */
package io.anabranch.shard.exec;
