package io.anabranch.shard.keys;

import com.google.common.collect.Sets;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Reference;
import io.anabranch.shard.role.TableReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a key's child table, a slice at a time, for rows that have no parent. It remembers parents
 * from one slice to the next, and is for one thread at a time.
 */
public final class OrphanScan {
  private static final int SLICE_BYTES = 4 << 20;
  private static final int ROW_COST_BYTES = 64;
  private static final int KNOWN_PARENTS_BYTES = 8 << 20;

  /** A lookup costs about as much as so many steps of a cursor. */
  private static final int STEPS_PER_LOOKUP = 8;

  private final Link link;
  private final Set<Bytes> coming;
  private final Set<Bytes> knownParents = new HashSet<>();
  private long knownBytes;
  private long rowsRead;
  private @Nullable Bytes next = Bytes.EMPTY;

  /** Takes the values whose parents are sure to come, though no table shows them yet. */
  public OrphanScan(Reference reference, Set<Bytes> coming) {
    this.link = new Link(reference);
    this.coming = coming;
  }

  public Link link() {
    return link;
  }

  public boolean isOrphan(@Nullable Bytes child, @Nullable TableReader parents) {
    Bytes value = link.wantedBy(child);
    return value != null
        && !coming.contains(value)
        && (parents == null || !link.hasParent(parents, value));
  }

  public boolean hasMore() {
    return next != null;
  }

  public long rowsRead() {
    return rowsRead;
  }

  /**
   * Returns the primary keys of the orphans in the next slice.
   *
   * @param parents null if there are none
   */
  public List<Bytes> slice(TableReader children, @Nullable TableReader parents) {
    Bytes from = Objects.requireNonNull(next);
    Set<Bytes> wanted = new HashSet<>();
    next = null;
    try (RowCursor rows = children.scan(new KeyRange(from, null), false)) {
      for (long bytes = 0; rows.next(); rowsRead++) {
        if (bytes >= SLICE_BYTES) {
          next = rows.key();
          break;
        }
        Bytes row = rows.value();
        bytes += ROW_COST_BYTES + row.length();
        Bytes value = link.wantedBy(row);
        if (value != null) {
          wanted.add(value);
        }
      }
    }
    wanted.removeIf(value -> knownParents.contains(value) || coming.contains(value));
    Set<Bytes> missing = parents == null ? wanted : withoutParent(wanted, parents);
    remember(Sets.difference(wanted, missing));
    return missing.isEmpty() ? List.of() : childrenOf(missing, children, new KeyRange(from, next));
  }

  /**
   * Walks along the parents for as long as the values lie close together, and looks up the rest.
   */
  private Set<Bytes> withoutParent(Set<Bytes> values, TableReader parents) {
    List<Map.Entry<Bytes, Bytes>> sorted =
        values.stream()
            .map(value -> Map.entry(link.inParentKey(value), value))
            .sorted(Map.Entry.comparingByKey())
            .toList();
    Set<Bytes> missing = new HashSet<>(values);
    if (!sorted.isEmpty()) {
      try (RowCursor rows = link.parentsFrom(parents, sorted.getFirst().getKey())) {
        int at = 0;
        for (long steps = 0;
            at < sorted.size() && steps < STEPS_PER_LOOKUP * (at + 64L) && rows.next();
            steps++) {
          Bytes offered = link.offeredBy(rows.value());
          if (offered != null) {
            missing.remove(offered);
          }
          Bytes place = rows.key();
          while (at < sorted.size() && sorted.get(at).getKey().compareTo(place) <= 0) {
            at++;
          }
        }
      }
    }
    missing.removeIf(value -> link.hasParent(parents, value));
    return missing;
  }

  private List<Bytes> childrenOf(Set<Bytes> values, TableReader children, KeyRange range) {
    List<Bytes> keys = new ArrayList<>();
    try (RowCursor rows = children.scan(range, false)) {
      while (rows.next()) {
        if (values.contains(link.wantedBy(rows.value()))) {
          keys.add(rows.key());
        }
      }
    }
    return keys;
  }

  private void remember(Set<Bytes> found) {
    if (knownBytes > KNOWN_PARENTS_BYTES) {
      knownParents.clear();
      knownBytes = 0;
    }
    for (Bytes value : found) {
      knownParents.add(value);
      knownBytes += ROW_COST_BYTES + value.length();
    }
  }
}
