package io.anabranch.net;

/** A record that one node sends to another, which answers with an {@code R}. */
public interface Request<R> {}
