package io.anabranch.shard.staging;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Index;
import io.anabranch.shard.query.TableRules;
import io.anabranch.store.PackedEntries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the next part of a transaction's locks and writes into entries of its scratch. Locks must
 * be added first, and then writes in the order made.
 */
public final class Piece {
  /** One entry of a scratch. */
  record Entry(Bytes key, Bytes value) {
    static final Comparator<Entry> BY_KEY = (one, other) -> one.key.compareTo(other.key);
  }

  private final StagedWrites earlier;
  private final StagedRows stored;
  private final Map<Bytes, RowVersion> versions = new LinkedHashMap<>();
  private final List<Entry> others = new ArrayList<>();
  private final Map<Section, Extent> extents = new LinkedHashMap<>();
  private int lowestStep = Integer.MAX_VALUE;
  private int highestStep;
  private long writtenBytes;
  private long replacedBytes;
  private boolean onlyDeletes = true;

  /** Starts a piece. The scratch must hold all of the earlier ones. */
  public Piece(StagedWrites earlier, StagedRows stored) {
    this.earlier = earlier;
    this.stored = stored;
  }

  /** Adds a lock, unless the transaction has held it since an earlier piece. */
  public void lock(int step, Section section, Bytes key) {
    if (stored.latest(section, key) == null) {
      versions.putIfAbsent(section.stored(key), new RowVersion(origin(step), false, null));
      extend(section, key);
    }
  }

  /** Adds a write, whose before image and source count only if it is the first of its row. */
  public void write(int step, RowChange change, TableRules rules) {
    Section section = Section.rows(change.table());
    Bytes key = change.key();
    Bytes storedKey = section.stored(key);
    RowVersion present = versions.get(storedKey);
    present = present == null ? stored.latest(section, key) : present;
    RowVersion first = present != null && earlier.isWrite(present) ? present : null;
    RowVersion kept = first == null || first.isUndoneInsert() ? null : first;
    Bytes before = kept == null ? change.before() : kept.before();
    Bytes source = kept == null || kept.source() == null ? change.source() : kept.source();
    Bytes after = change.after();
    if (after != null && first != null && first.isDelete()) {
      // The delete stood for this lock, and stands for it again if this step is undone.
      lock(step, new Section(Section.Kind.ROW_KEYS, section.object()), key);
    }
    versions.put(
        storedKey,
        new RowVersion(
            origin(step), true, after, before, keep(section, key, present, step), source));
    extend(section, key);
    writtenBytes += key.length() + (after == null ? 0L : after.length());
    replacedBytes += before == null ? 0 : before.length();
    if (after != null) {
      onlyDeletes = false;
      for (Index index : rules.table().indexes()) {
        Bytes entry = rules.entry(index.id(), key, after);
        if (entry != null) {
          others.add(new Entry(Section.entries(index.id()).stored(entry), key));
          extend(Section.entries(index.id()), entry);
        }
      }
    }
  }

  public PackedEntries entries() {
    var entries = new ArrayList<Entry>(versions.size() + others.size());
    versions.forEach((key, version) -> entries.add(new Entry(key, version.encode())));
    entries.addAll(others);
    entries.sort(Entry.BY_KEY);
    var packer =
        new PackedEntries.Builder(
            entries.stream()
                .mapToInt(entry -> PackedEntries.bytesOf(entry.key(), entry.value()))
                .sum());
    entries.forEach(entry -> packer.add(Bytes.EMPTY, entry.key(), entry.value()));
    return packer.build();
  }

  /** Returns the description of the scratch once it has this piece. */
  public StagedWrites result() {
    return earlier.withPiece(
        lowestStep,
        highestStep,
        extents.values(),
        new StagedWrites.Size(writtenBytes, replacedBytes, onlyDeletes));
  }

  /** Returns what counts if the step is undone. A step is undone whole, so it keeps one version. */
  private RowVersion.@Nullable Origin keep(
      Section section, Bytes key, @Nullable RowVersion present, int step) {
    if (present == null) {
      return null;
    }
    if (present.origin().step() == step) {
      return present.previous();
    }
    others.add(new Entry(section.earlier(key, present.origin()), present.encode()));
    return present.origin();
  }

  private RowVersion.Origin origin(int step) {
    lowestStep = Math.min(lowestStep, step);
    highestStep = Math.max(highestStep, step);
    return new RowVersion.Origin(step, earlier.pieces());
  }

  private void extend(Section section, Bytes key) {
    extents.compute(
        section, (_, known) -> known == null ? Extent.of(section, key) : known.with(key));
  }
}
