/** Runs statements and transactions over several shards, and coordinates their commits. */
package io.anabranch.protocol.client;
