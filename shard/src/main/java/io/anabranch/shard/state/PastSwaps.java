package io.anabranch.shard.state;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.Batch;
import io.anabranch.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What work that began before a database's latest swaps must know of them: how they altered tables,
 * and which names they freed. It is replicated, so that such work goes on under a new leader.
 */
public final class PastSwaps {
  private static final int MOST_KEPT = 16;

  /** Names a swap by the schema version that it left. */
  record Key(DatabaseId database, long fromVersion) {}

  /** Which swaps of a database are kept: all from one version up to another that altered tables. */
  record Kept(long since, long through, List<Long> fromVersions, FormerNames names) {}

  final MetaTable<DatabaseId, Kept> kept = new MetaTable<>('k', DatabaseId.class, Kept.class);

  /** They stay on the disk, since each may be twice the size of the schema. */
  final MetaTable<Key, SchemaChange> changes =
      new MetaTable<>('e', Key.class, SchemaChange.class, _ -> SchemaChange.NONE);

  /**
   * Returns those that altered a table after a version, oldest first, unless some are no longer
   * kept.
   */
  public Optional<List<Translation>> since(
      StoreReader store, DatabaseId database, long version, TableId table) {
    return since(store, database, version)
        .map(all ->
            all.map(Translation::new).filter(swap -> swap.alteration(table) != null).toList());
  }

  /** Like that, for all tables. Each is read from the disk in its turn. */
  public Optional<Stream<SchemaChange>> since(
      StoreReader store, DatabaseId database, long version) {
    return Optional.ofNullable(kept.get(database))
        .filter(known -> known.since() <= version)
        .map(known ->
            known.fromVersions().stream()
                .filter(from -> from >= version)
                .map(from -> changes.read(store, new Key(database, from))));
  }

  FormerNames formerNames(DatabaseId database) {
    Kept known = kept.get(database);
    return known == null ? FormerNames.NONE : known.names();
  }

  void add(Batch batch, DatabaseId database, SwitchPlan swapped) {
    long from = swapped.fromVersion();
    FormerNames names = formerNames(database).after(swapped.change(), from + 1);
    Kept known = kept.get(database);
    if (known == null || known.through() != from) {
      forget(batch, database);
      known = new Kept(from, from, List.of(), names);
    }
    long since = known.since();
    var versions = new ArrayList<>(known.fromVersions());
    if (swapped.change().tables().stream().anyMatch(TableChange.Altered.class::isInstance)) {
      changes.put(batch, new Key(database, from), swapped.change());
      versions.add(from);
    }
    if (versions.size() > MOST_KEPT) {
      long oldest = versions.removeFirst();
      changes.remove(batch, new Key(database, oldest));
      since = oldest + 1;
    }
    kept.put(batch, database, new Kept(since, from + 1, versions, names));
  }

  void forget(Batch batch, DatabaseId database) {
    Kept known = kept.get(database);
    if (known != null) {
      known.fromVersions().forEach(from -> changes.remove(batch, new Key(database, from)));
      kept.remove(batch, database);
    }
  }
}
