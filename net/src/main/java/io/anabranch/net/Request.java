package io.anabranch.net;

/**
 * A record that one node sends to another, which answers with an {@code R}. The answer is a record,
 * an enum or a sealed interface, and the request's class must name it.
 */
public interface Request<R> {
  default Lane lane() {
    return Lane.FOREGROUND;
  }
}
