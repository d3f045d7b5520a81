package io.anabranch.store.build;

import io.anabranch.store.rocks.Chunk;

/** Takes the entries of one space, at least one at a time. */
interface Sink {
  void add(Chunk entries);
}
