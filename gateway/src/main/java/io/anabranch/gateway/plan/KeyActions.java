package io.anabranch.gateway.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.graph.Traverser;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.session.Work;
import io.anabranch.model.schema.Cascades;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.sql.bind.WriteCascades;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What a plan must know of foreign keys. The shards enforce them. */
final class KeyActions {
  private KeyActions() {}

  /** Returns the tables that actions may write because of a statement. */
  static Set<TableId> writtenAfter(Write.OfTable write, Table table, Schema schema) {
    return WriteCascades.of(write, table, schema).written();
  }

  /**
   * Returns whether a key with RESTRICT leads to one of these parents from one of these children.
   */
  static boolean restrict(Set<TableId> parents, Set<TableId> children, Schema schema) {
    return children.stream()
        .flatMap(child -> schema.table(child).foreignKeys().stream())
        .filter(key -> parents.contains(key.parent()))
        .flatMap(key -> Stream.of(key.options().onDelete(), key.options().onUpdate()))
        .anyMatch(ForeignKey.Action.RESTRICT::equals);
  }

  /** Has a write refused if it meets a key that its transaction's DDL is yet to change. */
  static WritePlan besideDdl(WritePlan plan, Write.OfTable write, Schema schema) {
    Table table = Planner.table(schema, write.table().name());
    return new WritePlan(
        plan.verb(),
        plan.returning(),
        plan.atOnce(),
        plan.label(),
        plan.inputs(),
        execution -> {
          Work work = Exchange.of(execution).session().work();
          if (work.hasDdl()) {
            work.requireSettledKeys(WriteCascades.of(write, table, schema));
          }
          return plan.command().run(execution);
        });
  }

  /**
   * Refuses a write that may set off actions among the rows of new tables, which are on the
   * gateway.
   */
  static void requireNoneOnNewTable(Write.OfTable write, Work work) {
    if (!(write instanceof Write.Insert)) {
      Schema schema = work.visibleSchema();
      Cascades cascades =
          WriteCascades.of(write, Planner.table(schema, write.table().name()), schema);
      // The commit checks all of a key's rows or none.
      if (Reference.allOf(schema).stream()
          .map(Reference::key)
          .anyMatch(key -> !key.valid() && cascades.mayVacate(key))) {
        throw SqlException.unsupported(
            "deleting or changing a parent of a NOT VALID foreign key in the transaction that creates its table");
      }
      if (!cascades.written().isEmpty()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "an action of a foreign key on a table that its transaction creates is not supported",
            null,
            "Commit the DDL first.");
      }
    }
  }

  /** Refuses a TRUNCATE that would pass by a child whose key its transaction's DDL adds. */
  static void requireAllChildren(List<RelationName> truncated, Work work) {
    if (!work.hasDdl()) {
      return;
    }
    for (Reference reference : Reference.allOf(work.visibleSchema())) {
      if (truncated.contains(RelationName.of(reference.parent()))
          && !truncated.contains(RelationName.of(reference.child()))) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "truncating through a foreign key that its transaction adds is not supported",
            null,
            "Name table \"%s\" too, or commit the DDL first.".formatted(reference.child().name()));
      }
    }
  }

  /** Returns the tables that a TRUNCATE empties, with children before their parents. */
  static List<RelationName> truncatedBy(Write.Truncate truncate, Planning planning) {
    List<Reference> references = Reference.allOf(planning.schema());
    List<RelationName> named =
        truncate.tables().stream()
            .map(name ->
                RelationName.of(planning.findNewTable(name).orElseGet(() -> planning.table(name))))
            .toList();
    return ImmutableList.copyOf(
        Traverser.<RelationName>forGraph(parent ->
                references.stream()
                    .filter(reference ->
                        parent.standsFor(reference.parent())
                            && planning.findNewTable(parent).isEmpty())
                    .map(reference -> {
                      RelationName child = RelationName.of(reference.child());
                      if (!truncate.cascade() && !named.contains(child)) {
                        throw new SqlException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "cannot truncate a table referenced in a foreign key constraint",
                            "Table \"%s\" references \"%s\"."
                                .formatted(child.name(), parent.name()),
                            "Truncate table \"%s\" at the same time, or use TRUNCATE ... CASCADE."
                                .formatted(child.name()));
                      }
                      return child;
                    })
                    .toList())
            .depthFirstPostOrder(named));
  }
}
