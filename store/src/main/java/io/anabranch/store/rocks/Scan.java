package io.anabranch.store.rocks;

/** An ordered pass for one thread. Its key and value hold only until the next step. */
public interface Scan extends AutoCloseable {
  boolean next();

  Span key();

  Span value();

  @Override
  void close();
}
