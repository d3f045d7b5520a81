/** What a leader's parts share while it leads: the log, the stamp, and the room for more work. */
package io.anabranch.shard.term;
