package io.anabranch.store;

/** An unchanging view for any thread. Trees dropped since stay readable until it is closed. */
public interface Snapshot extends StoreReader, AutoCloseable {
  @Override
  void close();
}
