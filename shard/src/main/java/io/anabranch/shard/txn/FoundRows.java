package io.anabranch.shard.txn;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.term.Term;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Database#sourceNaming namings} under which a transaction on a branch has found
 * rows. Its locks and writes name those rows by their sources, and mean nothing under another.
 */
public final class FoundRows {
  private final Map<TableId, Long> namings = new HashMap<>(0);
  private boolean gaveWay;

  static SqlException renamed() {
    return Carryover.overtaken(
        "Production changed the primary key of a table in which it has locked rows.");
  }

  void note(TableId table, @Nullable Long naming) {
    if (naming != null) {
      namings.putIfAbsent(table, naming);
    }
  }

  boolean any() {
    return !namings.isEmpty();
  }

  boolean areRenamedIn(Database database) {
    return any()
        && namings.entrySet().stream()
            .anyMatch(found -> !found.getValue().equals(database.sourceNaming(found.getKey())));
  }

  public void requireSameNames(Database database) {
    if (areRenamedIn(database)) {
      throw renamed();
    }
  }

  /**
   * Returns what a commit must wait for before it can tell that its names will last, or null.
   *
   * @param votes whether it may stay prepared. Such ones give way once, or a stream of them could
   *     put off a new naming for ever. That includes inserts, which have found no row.
   */
  public @Nullable CompletableFuture<Void> obstacle(Term term, DatabaseId database, boolean votes) {
    if (votes && !gaveWay && term.shard().role().isAboutToRename(database)) {
      gaveWay = true;
      return term.after(Term.TICK);
    }
    return any() ? term.renaming() : null;
  }

  @Nullable Map<TableId, Long> saved() {
    return any() ? Map.copyOf(namings) : null;
  }

  void restore(@Nullable Map<TableId, Long> saved) {
    if (saved != null) {
      namings.putAll(saved);
    }
  }

  void clear() {
    namings.clear();
  }
}
