package io.anabranch.shard.switching;

import io.anabranch.protocol.DatabaseId;

/** Names one switch of one database. */
public record SwitchKey(DatabaseId database, long id) {}
