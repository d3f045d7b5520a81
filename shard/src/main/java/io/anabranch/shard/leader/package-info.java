/** Puts a leader's parts together for one term, and routes requests to them. */
package io.anabranch.shard.leader;
