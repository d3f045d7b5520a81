package io.anabranch.catalog.history;

import com.google.common.collect.Streams;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Seed;
import io.anabranch.catalog.state.Switch.Seeding;
import io.anabranch.catalog.state.Task;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.HistoryRequests.Planting;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.control.SeedRowRequests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A branch's seed rows. They are edits, which the catalog keeps and a merge carries, so nothing
 * that a test does to them on the branch can reach production. The branch shows them as own rows.
 */
public final class BranchSeeds {
  /** A shard applies its share in one step, and other writes wait for that. */
  private static final int MOST_ENTRIES = 60_000;

  /** Digits that are no part of a word, a UUID's group or a fraction. */
  private static final Pattern NUMBER = Pattern.compile("(?<![\\p{Alnum}.])\\d++(?!\\p{Alpha})");

  private final Branch.Definition branch;
  private final Seeds seeds;

  /** The last revision that the branch's own merges have given production. */
  private final long mergedRevision;

  private BranchSeeds(Branch.Definition branch, Seeds seeds, long mergedRevision) {
    this.branch = branch;
    this.seeds = seeds;
    this.mergedRevision = mergedRevision;
  }

  public static BranchSeeds of(CatalogState state, Branch branch) {
    return new BranchSeeds(
        branch.definition(),
        new Seeds(branch.definition().seeds(), state.schema(branch.id())),
        state.mergesOf(branch.id()).stream()
            .filter(merge ->
                merge.state() == MergeStatus.State.MERGED
                    || state.tasks().containsKey(merge.adoptionId()))
            .mapToLong(Merge::revision)
            .reduce(0, Math::max));
  }

  private boolean isMerged(Seed seed) {
    return seed.merged() || seed.revision() <= mergedRevision;
  }

  public Seeds unmerged() {
    return seeds.only(seed -> !isMerged(seed));
  }

  public boolean hasMerged() {
    return seeds.all().stream().anyMatch(this::isMerged);
  }

  /**
   * Returns those that a merge carries, in the schema that it leaves.
   *
   * @param histories tables whose rows it carries as a tool's, however they were written
   */
  public Seeds carried(MergeResult diff, Set<String> histories) {
    return outside(histories).across(diff.forBranch());
  }

  /**
   * Returns what a merge's switch must know of them, if they are parents under its foreign keys.
   */
  public @Nullable Seeding forMerge(MergeResult diff, Set<String> histories, int shards) {
    if (seeds.all().isEmpty() || !conflicts(diff).isEmpty()) {
      return null;
    }
    List<Map<Long, Set<Bytes>>> parents =
        carried(diff, histories).parents(diff.forProduction(), false, shards);
    return parents.stream().allMatch(Map::isEmpty)
        ? null
        : new Seeding(
            parents.stream()
                .map(values -> new Planting(Set.of(), List.of(), List.of(), values))
                .toList(),
            List.of());
  }

  /** Returns the values that a merge would offer to the branch's foreign keys, by a key's id. */
  public Map<Long, Set<Bytes>> parents() {
    return seeds.all().isEmpty()
        ? Map.of()
        : unmerged().parents(branch.edits(), false, 1).getFirst();
  }

  public Seeds outside(Set<String> histories) {
    return unmerged().only(seed -> !histories.contains(seeds.tableOf(seed).table().name()));
  }

  /** Returns the tables that production's changes have left unable to take their rows. */
  public List<Diff.Conflict> conflicts(MergeResult diff) {
    List<Diff.Conflict> conflicts = new ArrayList<>();
    Seeds unmerged = unmerged();
    for (TableId id : unmerged.all().stream().map(Seed::table).distinct().toList()) {
      String name = seeds.schema().table(id).name();
      obstacle(unmerged.only(seed -> seed.table().equals(id)), diff)
          .ifPresent(reason ->
              conflicts.add(
                  new Diff.Conflict(
                      Diff.SEEDS + name,
                      "",
                      "",
                      "",
                      "production's table " + name + " " + reason,
                      HistoryMerge.ADVICE)));
    }
    return conflicts;
  }

  private static Optional<String> obstacle(Seeds ofTable, MergeResult diff) {
    try {
      Seeds merged = ofTable.across(diff.forBranch());
      return merged.all().isEmpty()
          ? Optional.of("is gone")
          : alteredIn(merged, diff.forProduction()).map(_ -> "would be altered too");
    } catch (SqlException e) {
      return Optional.of("can no longer take them: " + e.getMessage());
    }
  }

  private static Optional<String> alteredIn(Seeds seeds, SchemaChange edits) {
    return seeds.all().stream()
        .filter(seed -> edits.find(seed.table()).orElse(null) instanceof TableChange.Altered)
        .map(seed -> seeds.tableOf(seed).table().name())
        .findFirst();
  }

  public SeedRowRequests.Ground ground() {

    Set<TableId> altered = new HashSet<>();
    Map<Long, SeedRowRequests.Taken> counters = new HashMap<>();
    var none = new SeedRowRequests.Taken(null);
    for (TableChange table : branch.edits().tables()) {
      if (table instanceof TableChange.Created(Table made)) {

        made.columns().stream()
            .filter(column -> column.identity() != null)
            .forEach(column -> counters.put(column.id().value(), none));
      } else {
        altered.add(table.id());
      }
    }
    branch.edits().definitions().stream()
        .filter(change -> change.before() == null && change.after() instanceof Sequence)
        .forEach(change -> counters.put(change.id(), none));
    seeds
        .highestKept()
        .forEach(
            (counter, value) -> counters.replace(counter.id(), new SeedRowRequests.Taken(value)));
    return new SeedRowRequests.Ground(branch.version(), altered, counters, unmerged().rowCount());
  }

  /**
   * Returns what DDL does to them, or throws if no merge could carry the result.
   *
   * @param edits all the branch's, with this change
   * @param ddl its statements, and the rows that ride it
   */
  public @Nullable Seeding forEdit(
      SchemaChange change, SchemaChange edits, Task.RunDdl ddl, int shards) {
    SeedRowRequests.Seeds sent = ddl.seeds();
    if (sent == null && seeds.all().isEmpty()) {
      return null;
    }
    Seeds earlier = seeds.across(change);
    Schema schema = earlier.schema();
    var added = new Seeds(sent == null ? List.of() : parse(sent, schema), schema);
    var all =
        new Seeds(Stream.concat(earlier.all().stream(), added.all().stream()).toList(), schema);
    Seeds unmerged = all.only(seed -> !isMerged(seed));
    alteredIn(unmerged, edits)
        .ifPresent(table -> {
          throw SeedRowRequests.besideAlteration(table);
        });
    requireWithinLimits(unmerged);
    requireNoStandIn(ddl.statements(), added, all);
    return new Seeding(
        Streams.zip(
                added.byShard(shards).stream(),
                added.parents(change, true, shards).stream(),
                (rows, parents) ->
                    new Planting(
                        rows.stream().map(RowChange::table).collect(Collectors.toSet()),
                        List.of(),
                        List.of(),
                        parents))
            .toList(),
        all.all());
  }

  private List<Seed> parse(SeedRowRequests.Seeds sent, Schema schema) {
    if (sent.version() != branch.version()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to a concurrent schema change",
          "The branch was edited, rebased or reset after the transaction's first INSERT.",
          "Run the transaction again.");
    }
    Map<String, SeedTable> tables = new HashMap<>();
    return sent.inserts().stream()
        .map(insert ->
            tables
                .computeIfAbsent(insert.table(), name -> new SeedTable(schema.table(name)))
                .parse(insert, branch.revision() + 1))
        .toList();
  }

  private static void requireWithinLimits(Seeds seeds) {
    long bytes = 0;
    long entries = 0;
    for (Seed seed : seeds.all()) {
      bytes += Bytes.totalLength(seed.rows());
      entries += seed.rows().size() * (1L + seeds.tableOf(seed).table().indexes().size());
    }
    if (seeds.rowCount() > SeedRowRequests.MOST_ROWS) {
      throw SeedRowRequests.tooMany(SeedRowRequests.MOST_ROWS + " seed rows");
    }
    if (bytes > SeedRowRequests.MOST_BYTES) {
      throw SeedRowRequests.tooMany((SeedRowRequests.MOST_BYTES >> 20) + " MB of seed rows");
    }
    if (entries > MOST_ENTRIES) {
      throw SeedRowRequests.tooMany(MOST_ENTRIES + " seed rows and entries of their indexes");
    }
  }

  /**
   * A branch draws far from where other values lie, so a number that equals a stand-in was read
   * from its row. It would name no row in production, be it in a value of any type or in a
   * statement.
   */
  private static void requireNoStandIn(List<String> statements, Seeds added, Seeds all) {
    Set<String> standIns = new HashSet<>();
    for (Seed seed : all.all()) {
      SeedTable table = all.tableOf(seed);
      table
          .counted(seed.redrawn())
          .forEach(column -> table.texts(seed, column).forEach(standIns::add));
    }
    if (standIns.isEmpty()) {
      return;
    }
    Predicate<String> hasStandIn =
        text -> NUMBER.matcher(text).results().map(MatchResult::group).anyMatch(standIns::contains);
    if (statements.stream().anyMatch(hasStandIn)) {
      throw SeedRowRequests.ofStandIn("DDL or an UPDATE with the serial value of a seed row");
    }
    for (Seed seed : added.all()) {
      SeedTable table = added.tableOf(seed);
      for (Column column : table.table().visibleColumns()) {
        if (!SeedTable.standsIn(seed, column) && table.texts(seed, column).anyMatch(hasStandIn)) {
          throw SeedRowRequests.ofStandIn(
              "giving column \"%s\" the serial value of another seed row".formatted(column.name()));
        }
      }
    }
  }

  /**
   * Returns what a rebase or a merged branch's adoption does to them.
   *
   * @param fed whether the branch is given production's rows, which then take the merged ones'
   *     place
   */
  public @Nullable Seeding forRebase(SchemaChange change, boolean fed, int shards) {
    if (seeds.all().isEmpty()) {
      return null;
    }
    List<Seed> staying =
        seeds.all().stream()
            .filter(seed -> !(fed && isMerged(seed)))
            .map(seed -> isMerged(seed) ? seed.asMerged() : seed)
            .toList();
    return new Seeding(
        seeds.only(seed -> fed && isMerged(seed)).byShard(shards).stream()
            .map(rows -> new Planting(Set.of(), List.of(), rows, Map.of()))
            .toList(),
        new Seeds(staying, seeds.schema()).across(change).all());
  }

  /** A reset leaves the edits, and so it puts these rows back as they were inserted. */
  public @Nullable Seeding forReset(SwitchPlan plan, int shards) {
    Seeds restored = unmerged().only(seed -> plan.resetsAny(Set.of(seed.table())));
    return restored.all().isEmpty()
        ? null
        : new Seeding(
            restored.byShard(shards).stream()
                .map(rows -> new Planting(Set.of(), rows, List.of(), Map.of()))
                .toList(),
            seeds.all());
  }
}
