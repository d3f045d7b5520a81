package io.anabranch.net;

/** The authenticated sender of a request or message. */
public record Peer(NodeId id, NodeKind kind) {}
