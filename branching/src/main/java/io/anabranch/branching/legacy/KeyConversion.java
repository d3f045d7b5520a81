package io.anabranch.branching.legacy;

import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.ChangeContext;
import io.anabranch.branching.branch.HiddenKeys;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.store.Batch;
import io.anabranch.store.Snapshot;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Makes a branch's hidden keys those of its own schema, so that it shows the same rows by today's
 * rules as it did by the old ones. It reads only trees that every replica has.
 *
 * @param carried is told of each tree whose new keys came from production's rows
 */
public record KeyConversion(ChangeContext context, Branch branch, Consumer<TreeId> carried) {
  /** Converts every table, and returns the branch without the fields of the old rules. */
  public Branch upgrade() {
    for (Table table : branch.schema().tables()) {
      HoldTree holds = OldBranch.holds(branch, table.id());
      RowIdentity identity = OldBranch.identity(branch, table.id());
      if (!identity.isOwnKey()) {
        rewrite(holds, (old, sink) -> toOwnKeys(table, identity, old, sink));
      } else if (holds.open(context.store()).hasSides()) {
        rewrite(holds, (old, sink) -> KeyMover.each(old.scan(KeyRange.ALL, false), sink));
      }
    }
    Branch.Pending pending = branch.pending();
    Branch next =
        branch.with(
            branch.overlay().withIdentities(Map.of()),
            pending == null
                ? null
                : OldBranch.with(pending, pending.overlay().withIdentities(Map.of()), null, null));
    return next.hold() == null ? next : next.with(OldBranch.with(next.hold(), null, null));
  }

  /**
   * A change of key that was decided before the upgrade cannot be refused, so its hidden keys go to
   * those that their rows get. Only such a switch keeps their tree.
   */
  void endOldSwitch(Branch after) {
    Branch.Pending swapped = branch.pending();
    if (swapped == null || after.schema().version() == branch.schema().version()) {
      return;
    }
    for (TableChange change : swapped.change().tables()) {
      if (change instanceof TableChange.Altered altered
          && !altered.rows().keepsKey()
          && branch
              .overlay()
              .hidden(altered.id())
              .equals(after.overlay().hidden(altered.after().id()))) {
        rewrite(
            OldBranch.holds(branch, altered.id()),
            (old, sink) -> toNewKeys(altered, after, old, sink));
      }
    }
  }

  private void toNewKeys(
      TableChange.Altered change, Branch after, HoldTree.Reader old, KeyMover.Sink sink) {
    BaseTable base = branch.base().tables().get(change.id());
    if (base == null) {
      return;
    }
    carried.accept(branch.overlay().hidden(change.id()));
    Trees trees = branch.baseTrees(context.store());
    TreeReader rows = trees.open(base.sourceRows());
    Function<Bytes, Optional<Bytes>> newKeys =
        context
            .history()
            .mappings(branch.base().productionVersion(), after.anchor(), after.schema())
            .map(mappings -> mappings.get(change.after().id()))
            .or(() -> base.mapping().tryThen(change.rows()))
            .map(BaseTable::keysBy)
            .orElse(_ -> Optional.empty());
    KeyMover.each(
        old.scan(KeyRange.ALL, false),
        (key, note) ->
            base.sourceKeys(key, trees).stream()
                .findFirst()
                .map(rows::get)
                .flatMap(newKeys)
                .ifPresent(next -> sink.accept(next, note)));
  }

  /**
   * Of several rows with one key on the branch only the first shows, so that one decides. A row
   * that is set aside shows at no key, and must stay hidden once it fits.
   */
  private void toOwnKeys(
      Table table, RowIdentity identity, HoldTree.Reader old, KeyMover.Sink sink) {
    BaseTable base = branch.base().tables().get(table.id());
    Trees trees = branch.baseTrees(context.store());
    TreeReader rows = base == null ? null : trees.open(base.sourceRows());
    Function<Bytes, Optional<Bytes>> shownAt =
        key ->
            base == null || rows == null
                ? Optional.empty()
                : base.sourceKeys(key, trees).stream()
                    .filter(source -> rows.get(source) != null)
                    .findFirst();
    Function<Bytes, Optional<Bytes>> keyOf =
        base == null || rows == null ? _ -> Optional.empty() : ownKeysIn(rows, base);
    // A lookup by the branch's key is a random read, so only the rare rows get one.
    if (base != null && rows != null) {
      carried.accept(branch.overlay().hidden(table.id()));
      TreeReader translated = trees.open(base.placement().rows());
      eachHiddenRow(
          identity,
          rows,
          old,
          (source, note) ->
              keyOf
                  .apply(source)
                  .filter(key ->
                      !translated.isMisfit(source)
                          || shownAt.apply(key).orElse(source).equals(source))
                  .ifPresent(key -> sink.accept(key, note)));
    }
    // The key that a row had when it was written stays hidden too, unless another row shows there.
    Function<Bytes, Optional<Bytes>> notedKeys = notedKeys(table);
    KeyMover.each(
        old.scan(KeyRange.ALL, false),
        (held, note) ->
            notedKeys
                .apply(note)
                .filter(key ->
                    identity.fromSource() != null || !keyOf.apply(held).equals(Optional.of(key)))
                .filter(key -> shownAt.apply(key).isEmpty())
                .ifPresent(key -> sink.accept(key, note)));
  }

  /** Returns a function from a key of production's to the one that its row has on the branch. */
  private static Function<Bytes, Optional<Bytes>> ownKeysIn(TreeReader rows, BaseTable base) {
    Function<Bytes, Optional<Bytes>> ofRow = BaseTable.keysBy(base.mapping());
    return source -> Optional.ofNullable(rows.get(source)).flatMap(ofRow);
  }

  /** Gives out the key in production of each hidden row, with its note. */
  private static void eachHiddenRow(
      RowIdentity identity, TreeReader rows, HoldTree.Reader old, KeyMover.Sink found) {
    RowMapping fromSource = identity.fromSource();
    if (fromSource == null) {
      KeyMover.each(old.scan(KeyRange.ALL, false), found);
      return;
    }
    Function<Bytes, Optional<Bytes>> identities = RowIdentity.keysBy(fromSource);
    KeyMover.each(
        rows.scan(KeyRange.ALL, false),
        (key, row) ->
            identities.apply(row).map(old::get).ifPresent(note -> found.accept(key, note)));
  }

  private Function<Bytes, Optional<Bytes>> notedKeys(Table table) {
    Map<Long, Optional<Function<Bytes, Optional<Bytes>>>> byVersion = new HashMap<>();
    return stored -> {
      HoldNote note = HoldNote.decode(stored);
      Bytes row = note.row();
      return row == null
          ? Optional.empty()
          : byVersion
              .computeIfAbsent(
                  Objects.requireNonNull(note.version()),
                  version ->
                      context
                          .history()
                          .mappings(version, branch.anchor(), branch.schema())
                          .map(mappings -> mappings.get(table.id()))
                          .map(mapping ->
                              BaseTable.keysBy(mapping.reading(storedAt(table, version, mapping)))))
              .flatMap(keys -> keys.apply(row));
    };
  }

  /** Production's rows may also hold the hidden columns that a revert would bring back. */
  private Layout storedAt(Table table, long version, RowMapping mapping) {
    return context
        .history()
        .formerTable(table.id(), version)
        .or(() ->
            Optional.ofNullable(branch.base().tables().get(table.id())).map(BaseTable::source))
        .map(Table::layout)
        .orElse(mapping.from());
  }

  /** Reads the old keys from a snapshot, since a large batch writes before it commits. */
  private void rewrite(HoldTree holds, BiConsumer<HoldTree.Reader, KeyMover.Sink> convert) {
    if (!holds.open(context.store()).mayHold()) {
      return;
    }
    Batch batch = context.batch();
    var next = new HoldTree(holds.id(), null);
    try (Snapshot unchanged = context.store().snapshot()) {
      KeyMover.each(
          unchanged.tree(holds.id(), null).scan(KeyRange.ALL, false),
          (key, note) -> batch.write(holds.id(), key, note, null));
      convert.accept(holds.open(unchanged), (key, note) -> next.hide(batch, key, plain(note)));
    }
  }

  private static Bytes plain(Bytes note) {
    return switch (HoldNote.decode(note).kind()) {
      case WRITTEN, REPLACED, DELETED -> HiddenKeys.REPLACED;
      case OWN_ROW -> HiddenKeys.INSERTED;
      case NEW, INSERTED -> note;
    };
  }
}
