package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import org.jspecify.annotations.Nullable;

/** Passes on another cursor's keys with other values, and skips those that are given none. */
public final class MappedCursor implements RowCursor {
  /** Gives the value for the source's present entry. */
  public interface Mapper {
    @Nullable Bytes value(RowCursor entry);
  }

  private final RowCursor source;
  private final Mapper mapper;
  private Bytes value = Bytes.EMPTY;

  public MappedCursor(RowCursor source, Mapper mapper) {
    this.source = source;
    this.mapper = mapper;
  }

  @Override
  public void expect(long entries) {
    source.expect(entries);
  }

  @Override
  public boolean next() {
    while (source.next()) {
      Bytes mapped = mapper.value(source);
      if (mapped != null) {
        value = mapped;
        return true;
      }
    }
    return false;
  }

  @Override
  public Bytes key() {
    return source.key();
  }

  @Override
  public Bytes value() {
    return value;
  }

  @Override
  public void close() {
    source.close();
  }
}
