/** Hands open transactions to the next leader, and ends those whose gateway has gone. */
package io.anabranch.shard.failover;
