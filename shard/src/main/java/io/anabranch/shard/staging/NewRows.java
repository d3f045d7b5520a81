package io.anabranch.shard.staging;

import com.google.common.collect.Comparators;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Reference;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.store.PackedEntries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Piece} that only inserts rows, made on the guess that nothing has used or locked their
 * keys and unique values. So it needs no state of the shard, and any thread can make it.
 */
public final class NewRows {
  /** What the piece locks in one section, in rising order. */
  public record Locks(Section section, List<Bytes> keys) {}

  /** The values that its rows' parents by one foreign key must have, each once. */
  public record Wanted(Reference reference, List<Bytes> values) {}

  /** The heap that a piece takes for each byte of its entries, until it is logged. */
  private static final int HEAP_PER_BYTE = 3;

  private static final long MOST_GROWTH_BYTES = 2 << 20;

  private final RowVersion.Origin origin;
  private final int count;
  private final List<Locks> locks = new ArrayList<>();
  private final List<Wanted> wanted = new ArrayList<>();
  private final List<Extent> extents = new ArrayList<>();
  private PackedEntries entries = PackedEntries.NONE;
  private long writtenBytes;

  private NewRows(RowVersion.Origin origin, int count) {
    this.origin = origin;
    this.count = count;
  }

  /**
   * Returns null if a row breaks a rule, if two have the same key or unique value, or if generated
   * columns make the piece far larger than its rows were when it was measured.
   *
   * @param mostNanos it is also null once the rows' stored expressions count for more
   */
  public static @Nullable NewRows of(
      RowVersion.Origin origin,
      List<Bytes> given,
      TableRules rules,
      List<Reference> parents,
      long mostNanos) {
    var piece = new NewRows(origin, given.size());
    var rows = new ArrayList<Piece.Entry>(given.size());
    long room = 2L * Bytes.totalLength(given) + MOST_GROWTH_BYTES;
    try {
      for (Bytes row : given) {
        Bytes completed = rules.complete(row);
        room -= completed.length();
        if (room < 0 || rules.countedNanos() > mostNanos) {
          return null;
        }
        rows.add(new Piece.Entry(rules.key(completed), completed));
      }
    } catch (SqlException _) {
      return null;
    }
    rows.sort(Piece.Entry.BY_KEY);
    var packer = new PackedEntries.Builder(2 * Bytes.totalLength(given));
    piece.addRows(rows, rules, packer);
    piece.addUniqueValues(rows, rules, packer);
    rules.table().indexes().forEach(index -> piece.addEntries(index.id(), rows, rules, packer));
    parents.forEach(reference -> piece.addWanted(new Link(reference), rows));
    piece.entries = packer.build();
    return piece.locks.stream().allMatch(locks -> allDiffer(locks.keys())) ? piece : null;
  }

  public int count() {
    return count;
  }

  public List<Locks> locks() {
    return locks;
  }

  public List<Wanted> wanted() {
    return wanted;
  }

  public PackedEntries entries() {
    return entries;
  }

  public long heapBytes() {
    return (long) HEAP_PER_BYTE * entries.packed().length();
  }

  /** Returns the description of the scratch once it has this piece, which must be its next. */
  public StagedWrites addedTo(StagedWrites earlier) {
    if (earlier.pieces() != origin.piece()) {
      throw new IllegalStateException("piece " + origin.piece() + " is not the next");
    }
    return earlier.withPiece(
        origin.step(), origin.step(), extents, new StagedWrites.Size(writtenBytes, 0, false));
  }

  /** Returns whether it counts in a scratch, and locks the key. */
  public boolean locks(StagedWrites staged, Section section, Bytes key) {
    return place(section, key) >= 0 && !staged.isUndone(origin);
  }

  /** Returns how many of all its locks come before one, or -1 if it does not have that one. */
  public int place(Section section, Bytes key) {
    int before = 0;
    for (Locks some : locks) {
      if (some.section().equals(section)) {
        int found = Collections.binarySearch(some.keys(), key);
        return found < 0 ? -1 : before + found;
      }
      before += some.keys().size();
    }
    return -1;
  }

  private void addRows(List<Piece.Entry> rows, TableRules rules, PackedEntries.Builder packer) {
    Section section = Section.rows(rules.table().id());
    Bytes prefix = section.stored(Bytes.EMPTY);
    var keys = new ArrayList<Bytes>(rows.size());
    for (Piece.Entry row : rows) {
      keys.add(row.key());
      packer.add(prefix, row.key(), new RowVersion(origin, true, row.value()).encode());
      writtenBytes += row.key().length() + row.value().length();
    }
    lock(section, keys);
  }

  private void addUniqueValues(
      List<Piece.Entry> rows, TableRules rules, PackedEntries.Builder packer) {
    Map<IndexId, List<Bytes>> taken = new LinkedHashMap<>();
    for (Piece.Entry row : rows) {
      for (UniqueValue value : rules.uniqueValues(row.value())) {
        taken.computeIfAbsent(value.index(), _ -> new ArrayList<>()).add(value.value());
      }
    }
    Bytes locked = new RowVersion(origin, false, null).encode();
    taken.forEach((index, values) -> {
      var section = new Section(Section.Kind.UNIQUE_VALUES, index.value());
      Bytes prefix = section.stored(Bytes.EMPTY);
      Collections.sort(values);
      values.forEach(value -> packer.add(prefix, value, locked));
      lock(section, values);
    });
  }

  private void addEntries(
      IndexId index, List<Piece.Entry> rows, TableRules rules, PackedEntries.Builder packer) {
    var made = new ArrayList<Piece.Entry>(rows.size());
    for (Piece.Entry row : rows) {
      Bytes entry = rules.entry(index, row.key(), row.value());
      if (entry != null) {
        made.add(new Piece.Entry(entry, row.key()));
      }
    }
    if (!made.isEmpty()) {
      Section section = Section.entries(index);
      Bytes prefix = section.stored(Bytes.EMPTY);
      made.sort(Piece.Entry.BY_KEY);
      made.forEach(entry -> packer.add(prefix, entry.key(), entry.value()));
      extents.add(Extent.of(section, made.getFirst().key()).with(made.getLast().key()));
    }
  }

  private void addWanted(Link link, List<Piece.Entry> rows) {
    List<Bytes> values =
        rows.stream()
            .map(row -> link.wantedBy(row.value()))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    wanted.add(new Wanted(link.reference(), values));
  }

  private void lock(Section section, List<Bytes> keys) {
    locks.add(new Locks(section, keys));
    extents.add(Extent.of(section, keys.getFirst()).with(keys.getLast()));
  }

  private static boolean allDiffer(List<Bytes> sorted) {
    return Comparators.isInStrictOrder(sorted, Comparator.naturalOrder());
  }
}
