package io.anabranch.store.build;

import io.anabranch.store.rocks.Span;

/** Takes the entries of one space. */
interface Sink {
  void add(Span key, Span value);
}
