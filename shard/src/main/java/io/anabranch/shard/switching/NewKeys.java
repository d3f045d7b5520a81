package io.anabranch.shard.switching;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.UnprovenKeys;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.ChildPath;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.TableReader;
import io.anabranch.shard.state.Translation;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The foreign keys that the rows must be shown to keep before a switch swaps. It is for one thread.
 */
final class NewKeys {
  private final SchemaChange change;
  private final List<Link> links;
  private final Set<TableId> tables;
  private final Translation translation;
  private final boolean isProduction;
  private final Map<Long, Set<Bytes>> seeded;

  private NewKeys(
      SchemaChange change,
      List<Reference> references,
      boolean isProduction,
      Map<Long, Set<Bytes>> seeded) {
    this.change = change;
    this.links = references.stream().map(Link::new).toList();
    this.tables =
        links.stream()
            .flatMap(link -> Stream.of(link.child(), link.parent()))
            .collect(Collectors.toSet());
    this.translation = new Translation(links.isEmpty() ? SchemaChange.NONE : change);
    this.isProduction = isProduction;
    this.seeded = seeded;
  }

  /**
   * A branch's feed can make orphans at any time, so there only DDL minds them, and no rebase does.
   */
  static NewKeys of(ShardTerm term, DatabaseId database, SwitchPlan plan) {
    boolean isProduction = plan.anchor() == null;
    return new NewKeys(
        plan.change(),
        isProduction || Boolean.TRUE.equals(plan.defersBuild())
            ? UnprovenKeys.of(
                plan.change().applyTo(term.database(database).schema()), plan.change())
            : List.of(),
        isProduction,
        plan.seeds().parents());
  }

  NewKeys forAnotherThread() {
    return new NewKeys(change, links.stream().map(Link::reference).toList(), isProduction, seeded);
  }

  List<Link> links() {
    return links;
  }

  /** Returns the values whose parents are seed rows that commit with the swap. */
  Set<Bytes> seeded(Link link) {
    return seeded.getOrDefault(link.key().id(), Set.of());
  }

  boolean willHaveParent(Link link, TableReader parents, Bytes value) {
    return seeded(link).contains(value) || link.hasParent(parents, value);
  }

  boolean concern(TableId table) {
    return tables.contains(table);
  }

  /**
   * Returns what changes do to the keys' tables as those will be. A row that does not convert is in
   * none.
   */
  List<RowChange> translate(List<RowChange> changes) {
    List<RowChange> translated = new ArrayList<>();
    for (RowChange one : changes) {
      if (concern(one.table())) {
        try {
          translated.addAll(translation.apply(one));
        } catch (SqlException e) {
          translated.addAll(
              translation.apply(new RowChange(one.table(), one.key(), one.before(), null)));
        }
      }
    }
    return translated;
  }

  /** Opens a table as it will be. */
  TableReader read(Database database, TableId table, StoreReader store) {
    return change.find(table).isPresent()
        ? database.shadow(table, store)
        : database.table(table, store);
  }

  ChildPath path(Link link) {
    return isProduction ? link.path() : link.pathWithoutIndexes();
  }
}
