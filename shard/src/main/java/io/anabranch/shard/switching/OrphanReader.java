package io.anabranch.shard.switching;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Looks for orphans in snapshots, off the loop. It is for one thread at a time. */
final class OrphanReader {
  /** Beyond these, orphans are only counted. */
  static final int MOST_LISTED = 10_000;

  private static final int MOST_NAMED = 100;
  private static final int SLICE_BYTES = 2 << 20;
  private static final int ROW_COST_BYTES = 64;
  private static final int KNOWN_PARENTS_BYTES = 8 << 20;

  /** If the children of vacated values take more rows to find, the table is read anew. */
  private static final int MOST_ROWS_FOR_CHILDREN = 200_000;

  /**
   * A child's primary key, or a value that a parent gave up, under the key at some place in the
   * list.
   */
  record Suspect(int link, Bytes bytes, boolean isValue) {}

  /** Some orphans, and the row from which to go on, or null after the last. */
  record Slice(List<Suspect> orphans, @Nullable Bytes next) {}

  /** The orphans among some suspects. It is not whole if a value may have more children. */
  record Verdict(Set<Suspect> orphans, List<Misfit> named, boolean whole) {}

  private final NewKeys keys;
  private final Set<Suspect> knownParents = new HashSet<>();
  private long knownBytes;

  OrphanReader(NewKeys keys) {
    this.keys = keys.forAnotherThread();
  }

  /**
   * Reads some of a key's children. A parent that goes after it was seen makes a suspect anyway.
   */
  Slice slice(Database database, StoreReader store, int place, Bytes from) {
    Link link = keys.links().get(place);
    TableReader parents = keys.read(database, link.parent(), store);
    List<Suspect> orphans = new ArrayList<>();
    try (RowCursor rows =
        keys.read(database, link.child(), store).scan(new KeyRange(from, null), false)) {
      for (long bytes = 0; rows.next(); ) {
        if (bytes >= SLICE_BYTES) {
          return new Slice(orphans, rows.key());
        }
        Bytes row = rows.value();
        bytes += ROW_COST_BYTES + row.length();
        Bytes value = link.wantedBy(row);
        if (value == null || knownParents.contains(new Suspect(place, value, true))) {
          continue;
        }
        if (link.hasParent(parents, value)) {
          remember(new Suspect(place, value, true));
        } else {
          orphans.add(new Suspect(place, rows.key(), false));
        }
      }
    }
    forgetParents();
    return new Slice(orphans, null);
  }

  private void remember(Suspect parent) {
    if (knownBytes > KNOWN_PARENTS_BYTES) {
      forgetParents();
    }
    knownParents.add(parent);
    knownBytes += 2 * ROW_COST_BYTES + parent.bytes().length();
  }

  private void forgetParents() {
    knownParents.clear();
    knownBytes = 0;
  }

  Verdict judge(Database database, StoreReader store, Collection<Suspect> suspects) {
    Map<TableId, TableReader> open = new HashMap<>();
    Function<TableId, TableReader> read =
        table -> open.computeIfAbsent(table, _ -> keys.read(database, table, store));
    int values = (int) suspects.stream().filter(Suspect::isValue).count();
    Set<Suspect> orphans = new LinkedHashSet<>();
    List<Misfit> named = new ArrayList<>();
    for (Suspect suspect : suspects) {
      Link link = keys.links().get(suspect.link());
      TableReader children = read.apply(link.child());
      Bytes value =
          suspect.isValue() ? suspect.bytes() : link.wantedBy(children.get(suspect.bytes()));
      if (value == null || link.hasParent(read.apply(link.parent()), value)) {
        continue;
      }
      Optional<List<Bytes>> rows =
          suspect.isValue()
              ? link.children(children, keys.path(link), value, MOST_ROWS_FOR_CHILDREN / values)
              : Optional.of(List.of(suspect.bytes()));
      if (rows.isEmpty()) {
        return new Verdict(orphans, named, false);
      }
      for (Bytes row : rows.get()) {
        if (orphans.add(new Suspect(suspect.link(), row, false)) && named.size() < MOST_NAMED) {
          Table child = link.reference().child();
          SqlException violation = link.noParent(value);
          named.add(
              new Misfit(
                  child.name(),
                  Misfit.keyOf(child, row),
                  violation.state(),
                  violation.getMessage()));
        }
      }
    }
    return new Verdict(orphans, named, true);
  }
}
