package io.anabranch.branching.legacy;

import io.anabranch.branching.branch.Base;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.History;
import io.anabranch.branching.branch.Span;
import io.anabranch.model.change.OneToOne;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Works out, from production's history, how one version's key of a table gives another's. */
final class KeyMappings {
  private record Versions(long from, long to) {}

  private final History history;
  private final Map<Versions, Span> spans = new HashMap<>();

  KeyMappings(History history) {
    this.history = history;
  }

  /** Returns how a row that production stored at one version gives its key at another. */
  Optional<RowMapping> keyOfFormerRow(Table present, long at, long version) {
    return keyOf(history.formerTable(present.id(), at).orElse(present), at, version);
  }

  /** Returns whether the hidden keys are right as they are under the next identity. */
  boolean keepsBytes(Branch before, FormerTable former, RowIdentity next, long version) {
    return (former.keepsOwnKey() && next.isOwnKey())
        || (former.ownKeyChange(next).isEmpty()
            && nextKey(before, former, version).filter(RowMapping::keepsKey).isPresent());
  }

  /** Returns whether no two rows can share the former key once production has that of a version. */
  boolean staysUnique(Branch before, FormerTable former, long version) {
    return nextKey(before, former, version).filter(RowMapping::readsOnlyKey).isPresent();
  }

  /** Returns whether production's key at a version is the former one and more. */
  boolean widens(Branch before, FormerTable former, long version) {
    return !isCreated(before.anchor(), former.table().id())
        && !staysUnique(before, former, version)
        && span(version, former.version())
            .key(former.table().id(), former.table().layout())
            .filter(RowMapping::readsOnlyKey)
            .isPresent();
  }

  private Optional<RowMapping> nextKey(Branch before, FormerTable former, long version) {
    return isCreated(before.anchor(), former.table().id())
        ? Optional.empty()
        : span(former.version(), version).key(former.table().id(), former.table().layout());
  }

  /**
   * A rebase renumbers the values that a branch has added to an enum. Then its own key changes and
   * production's does not, so production's rows say nothing.
   */
  KeyChange change(Branch before, FormerTable former, RowIdentity next, long version) {
    BaseTable rows = before.base().tables().get(former.table().id());
    Optional<RowMapping> ofProduction = nextKey(before, former, version);
    boolean changesRows =
        former.ownKeyChange(next).isEmpty() || ofProduction.filter(RowMapping::keepsKey).isEmpty();
    return new KeyChange(
        rows != null && changesRows ? sourceKey(rows, before.base(), version).orElse(null) : null,
        former
            .ownKeyChange(next)
            .or(() -> ofProduction.filter(OneToOne::keepsKeysApart))
            .map(key -> key.reading(key.from().keyOnly()))
            .orElse(null));
  }

  Optional<RowMapping> formerKey(Branch before, FormerTable former, BaseTable rows, Base base) {
    return isCreated(before.anchor(), former.table().id())
        ? Optional.empty()
        : sourceKey(rows, base, former.version());
  }

  /** Returns how the production rows of a base give their key at a version. */
  Optional<RowMapping> sourceKey(BaseTable rows, Base base, long version) {
    return keyOf(rows.source(), base.productionVersion(), version);
  }

  Optional<RowMapping> keyOf(Table source, long at, long version) {
    Layout layout = source.layout();
    return span(at, version).key(source.id(), layout).map(key -> key.reading(layout));
  }

  /**
   * Returns what production's conversions between two versions make of the values of the earlier
   * key, if they still tell rows apart. Its columns need not be the key any more.
   */
  Optional<RowMapping> convertedKey(TableId table, long from, long to) {
    return from > to ? Optional.empty() : span(from, to).net(table).flatMap(KeyMappings::ofOldKey);
  }

  private static Optional<RowMapping> ofOldKey(RowMapping rows) {
    List<Layout.Field> fields = new ArrayList<>();
    for (Layout.Field old : rows.from().keyOnly().fields()) {
      Layout.Field field = rows.to().findField(old.id()).orElse(null);
      // A key keeps no trailing zeros, so it cannot say which text its number has become.
      if (field == null || (RowIdentity.hasEqualForms(old.type()) && field.type().isText())) {
        return Optional.empty();
      }
      fields.add(field);
    }
    return RowMapping.tryOf(
            rows.from().keyOnly(), new Layout(fields, rows.from().key()), rows.valuesById())
        .filter(OneToOne::keepsKeysApart);
  }

  /** Returns what a branch's edits do to the rows of a table that it has not created. */
  static RowMapping edit(SwitchPlan.Anchor anchor, Table table) {
    return anchor.edits().find(table.id()).orElse(null) instanceof TableChange.Altered altered
        ? altered.rows()
        : RowMapping.identity(table.layout());
  }

  static boolean isCreated(SwitchPlan.Anchor anchor, TableId table) {
    return anchor.edits().find(table).orElse(null) instanceof TableChange.Created;
  }

  Span span(long from, long to) {
    return spans.computeIfAbsent(new Versions(from, to), _ -> history.span(from, to));
  }
}
