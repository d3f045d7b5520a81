package io.anabranch.merge;

import io.anabranch.model.change.CommentChange;
import io.anabranch.model.change.NamespaceChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Merges a branch's edits with what production has changed since the same base. Objects match by
 * id, and those new on both sides by name.
 */
public final class ThreeWayMerge {
  private final Schema base;
  private final SchemaChange production;
  private final SchemaChange branch;
  private final Set<Long> restored;
  private final Conflicts conflicts;
  private final List<SchemaChange> forProduction = new ArrayList<>();

  /** What production did, by table, until the branch turns out to have touched the table too. */
  private final Map<TableId, SchemaChange> forBranch;

  /** Takes a base and changes whose tables are all in the merged versions of their types. */
  private ThreeWayMerge(
      Schema base,
      SchemaChange production,
      SchemaChange branch,
      Set<Long> restored,
      Conflicts conflicts) {
    this.base = base;
    this.production = production;
    this.branch = branch;
    this.restored = restored;
    this.conflicts = conflicts;
    this.forBranch = production.byTable();
  }

  /** Returns the SQL of one change alone. */
  public static List<MergeResult.Change> script(Schema before, SchemaChange change) {
    return merge(before, SchemaChange.NONE, change).changes();
  }

  /** Merges two changes, each of which starts from {@code base}. */
  public static MergeResult merge(Schema base, SchemaChange production, SchemaChange branch) {
    return merge(base, production, branch, Set.of());
  }

  /**
   * Merges a branch's change with one of production's that may include reverts.
   *
   * @param restored the tables and columns that those brought back with their old values. Nothing
   *     that the branch adds is the same as one of them
   */
  public static MergeResult merge(
      Schema base, SchemaChange production, SchemaChange branch, Set<Long> restored) {
    var conflicts = new Conflicts();
    Schema ours = production.applyTo(base);
    Schema theirs = branch.applyTo(base);
    var types = new TypeMerge(base, production, branch, conflicts);
    TypeMerge.Restated sides = types.merge().orElse(null);
    if (sides == null) {
      return refused(conflicts);
    }
    var tables =
        new ThreeWayMerge(
            sides.base(), sides.production().edits(), sides.branch().edits(), restored, conflicts);
    tables.mergeTables();
    SchemaChange ofTables = effective(tables.forProduction);
    SchemaChange toTables = sides.production().newTypes().then(ofTables);
    // A key of a table that is in conflict would only repeat that conflict.
    var keys =
        ForeignKeyMerge.of(
            base,
            ours,
            theirs,
            toTables.applyTo(ours),
            conflicts.count() == 0 ? conflicts : new Conflicts());
    SchemaChange toMerged = keys.addTo(toTables, ours);
    var definitions = new DefinitionMerge(base, ours, theirs, conflicts);
    Schema merged = definitions.into(toMerged.applyTo(ours));
    if (conflicts.count() == 0) {
      definitions.requireSameMeanings(
          merged, ofTables, SchemaChange.join(tables.forBranch.values()));
      types.requireNoneDropped(merged);
      var constraints = new NewConstraints(base, ours, theirs, conflicts);
      constraints.findIn(ofTables);
      constraints.findUnvalidated();
    }
    new NameClashes(base, ours, theirs, conflicts).findIn(merged);
    Map<Long, String> comments = CommentMerge.merge(base, ours, theirs, merged, conflicts);
    if (conflicts.count() > 0) {
      return refused(conflicts);
    }
    List<String> namespaces = mergeNamespaces(base, ours, theirs, merged);
    SchemaChange change = withDefinitions(toMerged, ours, merged, comments, namespaces);
    return new MergeResult(
        ChangeScript.of(ours, change),
        List.of(),
        conflicts.untilRebase(),
        Stream.concat(Warnings.about(ofTables).stream(), Warnings.aboutForeignKeys(toMerged))
            .toList(),
        change,
        withDefinitions(
            keys.addTo(
                sides.branch().newTypes().then(effective(tables.forBranch.values())), theirs),
            theirs,
            merged,
            comments,
            namespaces));
  }

  private static MergeResult refused(Conflicts conflicts) {
    return new MergeResult(
        List.of(), conflicts.all(), List.of(), List.of(), SchemaChange.NONE, SchemaChange.NONE);
  }

  /** A namespace goes if either side dropped it, unless the other has put a table in it. */
  private static List<String> mergeNamespaces(
      Schema base, Schema ours, Schema theirs, Schema merged) {
    List<String> kept =
        Stream.concat(ours.namespaces().stream(), theirs.namespaces().stream())
            .filter(name ->
                !base.namespaces().contains(name)
                    || (ours.namespaces().contains(name) && theirs.namespaces().contains(name)))
            .toList();
    return merged.withNamespaces(kept).namespaces();
  }

  private static SchemaChange withDefinitions(
      SchemaChange change,
      Schema from,
      Schema merged,
      Map<Long, String> comments,
      List<String> namespaces) {
    return change
        .then(
            SchemaChange.ofDefinitions(List.of(), CommentChange.between(from.comments(), comments)))
        .then(SchemaChange.redefining(from.definitions(), merged.definitions()))
        .then(SchemaChange.ofNamespaces(NamespaceChange.between(from.namespaces(), namespaces)));
  }

  private void mergeTables() {
    for (SchemaChange edit : branch.byTable().values()) {
      TableChange theirs = edit.tables().getFirst();
      counterpart(theirs)
          .ifPresentOrElse(
              ours ->
                  conflicts.attempt(() -> subject(ours, theirs), () -> mergeTable(ours, theirs)),
              () -> forProduction.add(edit));
    }
  }

  private Optional<TableChange> counterpart(TableChange theirs) {
    if (!(theirs instanceof TableChange.Created(Table created))) {
      return production.find(theirs.id());
    }
    return production.tables().stream()
        .filter(ours ->
            ours instanceof TableChange.Created(Table table) && table.name().equals(created.name()))
        .findFirst();
  }

  private void mergeTable(TableChange ours, TableChange theirs) {
    forBranch.remove(ours.id());
    switch (ours) {
      case TableChange.Altered altered when theirs instanceof TableChange.Altered other -> {
        Side side = Side.production(altered, production.lineageOf(ours));
        mergeSides(side, Side.branch(other, branch.lineageOf(theirs), side));
      }
      case TableChange.Created created when theirs instanceof TableChange.Created other ->
          mergeCreated(created, other);
      case TableChange.Dropped _ when theirs instanceof TableChange.Dropped -> {}
      default -> throw Clash.droppedAndChanged(ours instanceof TableChange.Dropped);
    }
  }

  /**
   * Tables created on both sides must have the same columns and key. Their indexes and checks merge
   * as if added later.
   */
  private void mergeCreated(TableChange.Created inProduction, TableChange.Created onBranch) {
    Table ours = inProduction.after();
    Table theirs = onBranch.after();
    if (restored.contains(ours.id().value())) {
      throw Clash.restored();
    }
    Table renumbered = Side.renumber(theirs, ours, _ -> true);
    if (renumbered.columns().size() != ours.columns().size()
        || !renumbered.columns().stream()
            .allMatch(column ->
                ours.findColumn(column.id())
                    .filter(twin -> Expressions.sameDefinition(column, twin))
                    .isPresent())
        || !renumbered.primaryKey().columns().equals(ours.primaryKey().columns())
        || !renumbered.shardKey().equals(ours.shardKey())
        || !renumbered.isPlacedLike(ours)) {
      throw Clash.addedTwice();
    }
    SharedSteps.requireSameRewrites(
        ours,
        production.lineageOf(inProduction),
        Side.renumber(branch.lineageOf(onBranch), theirs, renumbered));
    Table bare =
        ours.with(
            ours.id(),
            ours.name(),
            ours.columns(),
            ours.primaryKey(),
            ours.shardKey(),
            List.of(),
            List.of());
    mergeSides(Side.created(true, bare, ours, ours), Side.created(false, bare, renumbered, theirs));
  }

  private void mergeSides(Side ours, Side theirs) {
    new TableMerge(ours, theirs, restored, conflicts)
        .merge()
        .ifPresent(merged -> {
          forProduction.add(merged.forProduction());
          forBranch.put(theirs.stored().id(), merged.forBranch());
        });
  }

  private Conflicts.Subject subject(TableChange ours, TableChange theirs) {
    Optional<Table> old = base.findTable(ours.id());
    Optional<Table> now = production.applyTo(base).findTable(ours.id());
    return new Conflicts.Subject(
        "table " + old.or(() -> now).orElseThrow().name(),
        Conflicts.describe(old),
        Conflicts.describe(now),
        Conflicts.describe(branch.applyTo(base).findTable(theirs.id())));
  }

  private static SchemaChange effective(Collection<SchemaChange> changes) {
    SchemaChange all = SchemaChange.join(changes);
    return SchemaChange.join(
        all.tables().stream()
            .map(table -> SchemaChange.of(RandomFills.distinct(table), all.lineageOf(table)))
            .toList());
  }
}
