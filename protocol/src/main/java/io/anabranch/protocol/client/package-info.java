/**
 * Runs statements and transactions over several shards. A gateway has a {@code ClusterClient}, and
 * each connection a {@code ShardSession}. Queries read as of a {@code ReadPoint}, and a {@code
 * Coordinator} commits each {@code Transaction}.
 */
package io.anabranch.protocol.client;
