package io.anabranch.branching.read;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowCursor;
import org.jspecify.annotations.Nullable;

/**
 * Translates rows as they are read, for one thread. A row that cannot be converted is set aside,
 * and a guard lists it. Nothing is compiled until a row comes.
 */
final class Projection {
  private final RowMapping mapping;
  private final Buffer row = new Buffer();
  private @Nullable Translator translator;

  Projection(RowMapping mapping) {
    this.mapping = mapping;
  }

  @Nullable Bytes of(Bytes stored) {
    return translate(stored.array(), 0, stored.length(), row) ? row.toBytes() : null;
  }

  RowCursor of(RowCursor stored) {
    return new Cursor(stored);
  }

  private boolean translate(byte[] stored, int from, int length, Buffer out) {
    if (translator == null) {
      translator = new Translator(mapping);
    }
    try {
      translator.translate(stored, from, length, out);
      return true;
    } catch (SqlException e) {
      if (e.state() == SqlState.DATA_CORRUPTED || !Fallibility.canFail(mapping)) {
        throw e;
      }
      return false;
    }
  }

  private final class Cursor implements RowCursor {
    private final RowCursor stored;
    private final Buffer present = new Buffer();
    private @Nullable Bytes value;

    Cursor(RowCursor stored) {
      this.stored = stored;
    }

    @Override
    public void expect(long entries) {
      stored.expect(entries);
    }

    @Override
    public boolean next() {
      while (stored.next()) {
        Bytes source = stored.value();
        if (convert(source.array(), 0, source.length())) {
          return true;
        }
      }
      return false;
    }

    private boolean convert(byte[] array, int from, int length) {
      value = null;
      return translate(array, from, length, present);
    }

    @Override
    public boolean showNext(Reader reader) {
      return stored.showNext((array, from, length) ->
          !convert(array, from, length) || reader.read(present.array(), 0, present.length()));
    }

    @Override
    public Bytes key() {
      return stored.key();
    }

    @Override
    public Bytes value() {
      if (value == null) {
        value = present.toBytes();
      }
      return value;
    }

    @Override
    public void close() {
      stored.close();
    }
  }
}
