package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The last value that one step gave each entry, for reading them back. */
final class WrittenEntries {
  private record Place(Space space, Bytes key) {}

  private final Map<Place, @Nullable Bytes> values = new HashMap<>();

  void add(Space space, Bytes key, @Nullable Bytes value) {
    values.put(new Place(space, key), value);
  }

  /** Throws unless the store has just these values. No other step may have come between. */
  void requireIn(Rocks rocks) {
    values.forEach((place, value) -> {
      if (!Objects.equals(value, rocks.get(place.space(), place.key()))) {
        throw Failures.damaged("an entry of " + place.space() + " reads back with another value");
      }
    });
  }
}
