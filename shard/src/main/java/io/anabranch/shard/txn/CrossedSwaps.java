package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.Wire;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.state.DatabaseSwitches;
import io.anabranch.shard.state.Translation;
import io.anabranch.shard.term.ShardTerm;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a write that is under way at a swap: it is translated exactly like a stored row, or
 * its transaction fails with 40001.
 *
 * <ul>
 *   <li>A row that was written before the swap is translated: see {@link Retranslation}.
 *   <li>A row that was given in the old schema and arrives after the swap, as those of a COPY do,
 *       is translated in the same way.
 *   <li>A statement that the swap interrupts is undone, and its gateway plans it again. One on a
 *       table that the swap leaves alone goes on, or frequent merges would keep it from ever
 *       ending.
 *   <li>A later statement may hold values that its transaction got before the swap. Those cannot be
 *       translated, so it may write only tables in which they still mean the same.
 * </ul>
 */
public final class CrossedSwaps {
  private final ShardTerm term;
  private final Compiler compiler;

  CrossedSwaps(ShardTerm term, Compiler compiler) {
    this.term = term;
    this.compiler = compiler;
  }

  /** Fails if a transaction that first used the database at a version may not write the table. */
  public void requireSameMeaning(DatabaseId database, Table table, long firstVersion) {
    if (firstVersion
        < term.state().switchesOf(database).history().rewrittenAt().getOrDefault(table.id(), 0L)) {
      throw Carryover.overtaken(
          "The values of table \""
              + table.name()
              + "\" were rewritten after the transaction first used a table.");
    }
  }

  /**
   * Returns whether a statement that was planned on an earlier schema may run as it is. It must be
   * part of work that was under way at the swap, so that new work always learns of the new schema.
   */
  public boolean mayGoOn(Statement statement, ShardTransaction transaction) {
    boolean underWay =
        statement.arguments().begun() != null
            || transaction.snapshot() != null
            || transaction.ranOn(statement.schemaVersion());
    return underWay && hasItsTableUnchanged(statement);
  }

  public boolean hasItsTableUnchanged(Statement statement) {
    TableId table = Wire.decode(Plan.Definition.class, statement.plan()).operation().table();
    return table != null && isUnchanged(statement.database(), table, statement.schemaVersion());
  }

  boolean isUnchanged(DatabaseId database, TableId table, long sinceVersion) {
    DatabaseSwitches.History history = term.state().switchesOf(database).history();
    Schema schema = term.database(database).schema();
    long changedAt =
        history.plan() == null ? schema.version() : history.versions().lastChangeOf(table);
    return changedAt <= sinceVersion && schema.findTable(table).isPresent();
  }

  /**
   * Returns what turns a new row of an earlier version of the schema into the row that the table
   * would now hold, had it been stored then.
   */
  public UnaryOperator<Bytes> translatorFrom(DatabaseId database, long version, TableId table) {
    if (isUnchanged(database, table, version)) {
      return UnaryOperator.identity();
    }
    Schema schema = term.database(database).schema();
    // A table that a merge has dropped may live on, hidden, for the sake of a revert.
    if (schema.findTable(table).filter(found -> !Hidden.is(found)).isEmpty()) {
      throw Carryover.overtaken("The table was dropped while the rows were being sent.");
    }
    List<Translation> swaps =
        term.state()
            .pastSwaps()
            .since(term.shard().store(), database, version, table)
            .orElseThrow(() ->
                Carryover.overtaken(
                    "The schema changed too often while the rows were being sent."));
    if (swaps.isEmpty()) {
      return UnaryOperator.identity();
    }
    var then = new TableRules(Objects.requireNonNull(swaps.getFirst().alteration(table)).before());
    TableRules now = compiler.rules(database, schema, table);
    return given -> {
      Bytes stored = then.complete(given);
      try {
        return translate(swaps, now, stored);
      } catch (SqlException e) {
        throw doesNotFit(e.getMessage());
      }
    };
  }

  /** Takes a row through the swaps, and throws if the result does not fit the table's rules. */
  static Bytes translate(List<Translation> swaps, TableRules rules, Bytes stored) {
    Bytes row = stored;
    for (Translation swap : swaps) {
      TableChange.Altered alteration = swap.alteration(rules.table().id());
      row = alteration == null ? row : swap.translate(alteration, row).row();
    }
    rules.validate(row);
    return row;
  }

  static SqlException doesNotFit(@Nullable String reason) {
    return Carryover.overtaken("Its writes do not fit the new schema: " + reason + ".");
  }
}
