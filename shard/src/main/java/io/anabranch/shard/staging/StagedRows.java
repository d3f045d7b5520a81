package io.anabranch.shard.staging;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.ScratchReader;
import io.anabranch.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a transaction's scratch, for as long as the store's reader lasts. It is for one thread. */
public final class StagedRows {
  /** One row of a pass over all tables, with the versions that count, oldest first. */
  public record History(TableId table, Bytes key, List<RowVersion> versions) {}

  /** Some rows, the bytes read, and the stored key from which to go on, or null after the last. */
  public record Slice(List<History> rows, long bytes, @Nullable Bytes next) {}

  private final StagedWrites staged;
  private final @Nullable ScratchReader scratch;
  private final @Nullable KeyFilter filter;
  private final @Nullable Misses misses;

  public StagedRows(StagedWrites staged, StoreReader store) {
    this(staged, store, null, null);
  }

  /** Reads the newest state of a scratch, but no key that it is known to lack. */
  public StagedRows(
      StagedWrites staged, StoreReader store, @Nullable KeyFilter filter, @Nullable Misses misses) {
    this.filter = filter;
    this.misses = misses;
    this.staged = staged;
    this.scratch = store.scratch(staged.scratch());
  }

  /** Returns whether the transaction holds the key's lock. A delete locks the keys of its row. */
  public boolean locks(Section section, Bytes key) {
    if (latest(section, key) != null) {
      return true;
    }
    RowVersion row =
        section.kind() == Section.Kind.ROW_KEYS
            ? latest(Section.rows(new TableId(section.object())), key)
            : null;
    return row != null && row.isDelete();
  }

  /** Returns the transaction's write of a row, or null if it has made none. */
  public @Nullable RowVersion write(TableId table, Bytes key) {
    RowVersion latest = latest(Section.rows(table), key);
    return latest != null && staged.isWrite(latest) ? latest : null;
  }

  /** Returns its write of a row as of the end of a step, or null if it had made none by then. */
  public @Nullable RowVersion writeThrough(TableId table, Bytes key, int step) {
    RowVersion version = write(table, key);
    while (version != null && version.origin().step() > step) {
      version = writeBefore(table, key, version);
    }
    return version;
  }

  /** Returns the keys of the rows of which any version, even one that is undone, is in a range. */
  public List<Bytes> everIndexed(IndexId index, KeyRange range) {
    var keys = new ArrayList<Bytes>();
    try (RowCursor entries = scan(Section.entries(index), range, false)) {
      while (entries != null && entries.next()) {
        keys.add(entries.value());
      }
    }
    return keys;
  }

  /**
   * Returns the keys of the rows that may be in a range of an index, or with none of the primary
   * key. Gives nothing if there are more than so many.
   */
  public Optional<List<Bytes>> fewIn(
      TableId table, @Nullable IndexId index, KeyRange range, int most) {
    return Optional.of(firstIn(table, index, range, most + 1)).filter(keys -> keys.size() <= most);
  }

  /** Returns the first so many of those keys. */
  public List<Bytes> firstIn(TableId table, @Nullable IndexId index, KeyRange range, int most) {
    var keys = new ArrayList<Bytes>();
    try (RowCursor entries =
        scan(index == null ? Section.rows(table) : Section.entries(index), range, false)) {
      while (entries != null && keys.size() < most && entries.next()) {
        keys.add(index == null ? entries.key() : entries.value());
      }
    }
    return keys;
  }

  /** Returns the newest version that is not undone. */
  @Nullable RowVersion latest(Section section, Bytes key) {
    if (scratch == null
        || !staged.mayHold(section, key)
        || (filter != null && !filter.mayHold(section, key))) {
      return null;
    }
    Bytes storedKey = section.stored(key);
    Bytes stored = misses == null ? scratch.get(storedKey) : misses.get(scratch, storedKey);
    return stored == null ? null : skipUndone(section, key, RowVersion.decode(stored));
  }

  /** Returns the write that a value of {@link #scan} stands for, if one counts. */
  @Nullable RowVersion write(TableId table, Bytes key, Bytes stored) {
    RowVersion latest = skipUndone(Section.rows(table), key, RowVersion.decode(stored));
    return latest != null && staged.isWrite(latest) ? latest : null;
  }

  /** Returns a section's keys in a range, with their stored values, or null if it has none. */
  @Nullable RowCursor scan(Section section, KeyRange range, boolean reverse) {
    if (scratch == null || !staged.mayMeet(section, range)) {
      return null;
    }
    RowCursor stored = scratch.scan(section.stored(range), reverse);
    return new RowCursor() {
      private Bytes key = Bytes.EMPTY;

      @Override
      public boolean next() {
        boolean more = stored.next();
        key = more ? Section.keyOf(stored.key()) : Bytes.EMPTY;
        return more;
      }

      @Override
      public Bytes key() {
        return key;
      }

      @Override
      public Bytes value() {
        return stored.value();
      }

      @Override
      public void close() {
        stored.close();
      }
    };
  }

  /**
   * Returns the written rows from a stored key on, which is empty at first. It looks at no more
   * than so many rows and about so many bytes.
   *
   * @param withEarlier whether to give each row's earlier versions too
   */
  public Slice slice(Bytes from, int mostRows, long mostBytes, boolean withEarlier) {
    var rows = new ArrayList<History>();
    if (scratch == null) {
      return new Slice(rows, 0, null);
    }
    KeyRange all = Section.allRows();
    long bytes = 0;
    try (RowCursor cursor =
        scratch.scan(from.length() == 0 ? all : new KeyRange(from, all.to()), false)) {
      for (int seen = 0; cursor.next(); seen++) {
        Bytes storedKey = cursor.key();
        if (seen == mostRows || bytes >= mostBytes) {
          return new Slice(rows, bytes, storedKey);
        }
        Bytes stored = cursor.value();
        bytes += storedKey.length() + stored.length();
        TableId table = Section.tableOf(storedKey);
        Bytes key = Section.keyOf(storedKey);
        RowVersion latest = write(table, key, stored);
        if (latest != null) {
          rows.add(
              new History(table, key, withEarlier ? upTo(table, key, latest) : List.of(latest)));
        }
      }
    }
    return new Slice(rows, bytes, null);
  }

  /** The earlier versions are read as they are asked for, since a row may have thousands. */
  private List<RowVersion> upTo(TableId table, Bytes key, RowVersion latest) {
    var origins = new ArrayList<RowVersion.Origin>();
    for (RowVersion version = latest; version != null; version = writeBefore(table, key, version)) {
      origins.add(version.origin());
    }
    return Lists.transform(
        origins.reversed(),
        origin ->
            origin.equals(latest.origin()) ? latest : earlier(Section.rows(table), key, origin));
  }

  private @Nullable RowVersion writeBefore(TableId table, Bytes key, RowVersion version) {
    Section rows = Section.rows(table);
    RowVersion before = skipUndone(rows, key, previous(rows, key, version));
    return before != null && staged.isWrite(before) ? before : null;
  }

  private @Nullable RowVersion skipUndone(Section section, Bytes key, @Nullable RowVersion newest) {
    RowVersion version = newest;
    while (version != null && staged.isUndone(version.origin())) {
      version = previous(section, key, version);
    }
    return version;
  }

  private @Nullable RowVersion previous(Section section, Bytes key, RowVersion version) {
    RowVersion.Origin origin = version.previous();
    return origin == null || scratch == null ? null : earlier(section, key, origin);
  }

  private RowVersion earlier(Section section, Bytes key, RowVersion.Origin origin) {
    return RowVersion.decode(
        Objects.requireNonNull(
            Objects.requireNonNull(scratch).get(section.earlier(key, origin)),
            "an earlier version is missing"));
  }
}
