package io.anabranch.shard.switching;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Finds the orphans among suspects in a snapshot, off the loop. It is for one thread at a time. */
final class SuspectJudge {

  private static final int MOST_NAMED = 100;

  /** If the children of vacated values take more rows to find, the table is read anew. */
  private static final int MOST_ROWS_FOR_CHILDREN = 200_000;

  /**
   * A child's primary key, or a value that a parent gave up, under the key at some place in the
   * list.
   */
  record Suspect(int link, Bytes bytes, boolean isValue) {}

  /** The orphans among some suspects. It is not whole if a value may have more children. */
  record Verdict(Set<Suspect> orphans, List<Misfit> named, boolean whole) {}

  private final NewKeys keys;

  SuspectJudge(NewKeys keys) {
    this.keys = keys.forAnotherThread();
  }

  Verdict judge(Database database, StoreReader store, Collection<Suspect> suspects) {
    Map<TableId, TableReader> open = new HashMap<>();
    Function<TableId, TableReader> read =
        table -> open.computeIfAbsent(table, _ -> keys.read(database, table, store));
    int values = (int) suspects.stream().filter(Suspect::isValue).count();
    Set<Suspect> orphans = new LinkedHashSet<>();
    Map<Map.Entry<TableId, Bytes>, Misfit> named = new LinkedHashMap<>();
    for (Suspect suspect : suspects) {
      Link link = keys.links().get(suspect.link());
      TableReader children = read.apply(link.child());
      Bytes value =
          suspect.isValue() ? suspect.bytes() : link.wantedBy(children.get(suspect.bytes()));
      if (value == null || keys.willHaveParent(link, read.apply(link.parent()), value)) {
        continue;
      }
      Optional<List<Bytes>> rows =
          suspect.isValue()
              ? link.children(children, keys.path(link), value, MOST_ROWS_FOR_CHILDREN / values)
              : Optional.of(List.of(suspect.bytes()));
      if (rows.isEmpty()) {
        return new Verdict(orphans, List.copyOf(named.values()), false);
      }
      for (Bytes row : rows.get()) {
        if (orphans.add(new Suspect(suspect.link(), row, false)) && named.size() < MOST_NAMED) {
          named.putIfAbsent(Map.entry(link.child(), row), link.misfit(row));
        }
      }
    }
    return new Verdict(orphans, List.copyOf(named.values()), true);
  }
}
