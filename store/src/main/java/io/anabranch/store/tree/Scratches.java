package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.View;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The records that say which space holds each scratch. */
public final class Scratches {
  private Scratches() {}

  /** Returns the spaces of all scratches. */
  public static Collection<Space> spaces(View view) {
    return Shape.readAll(view, Space.SCRATCHES, Long::valueOf, Space.class).values();
  }

  public static @Nullable Space find(Rocks rocks, long id) {
    Bytes record = rocks.get(Space.SCRATCHES, key(id));
    return record == null ? null : decode(record);
  }

  static Bytes key(long id) {
    return Keys.of(id);
  }

  static Space decode(Bytes record) {
    return Wire.decode(Space.class, record);
  }

  /** Returns a scratch's space, which is new if the scratch is. */
  static Space open(StepWriter writer, long id) {
    Bytes record = writer.get(Space.SCRATCHES, key(id));
    if (record != null) {
      return decode(record);
    }
    Space space = writer.newRecordSpace();
    writer.writes().set(Space.SCRATCHES, key(id), Wire.encode(Space.class, space));
    return space;
  }
}
