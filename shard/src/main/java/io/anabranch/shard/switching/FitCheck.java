package io.anabranch.shard.switching;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.TableChange.Altered;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.shard.query.Violations;
import io.anabranch.shard.role.TableReader;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.Translation;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.LockTable;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.store.rocks.LoopReads;
import io.anabranch.store.rocks.Miss;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether writes also fit the schema that a switch will bring. A transaction locks the new
 * keys and unique values that it takes, since the shadows show them only once it is applied. It
 * never waits for such a lock: in doubt, a write does not fit, and the attempt gives way.
 */
final class FitCheck {
  private final ShardTerm term;
  private final LockTable locks;
  private final DatabaseId database;
  private final SwitchPlan plan;
  private final Translation translation;
  private final KeyFit foreignKeys;
  private final Map<ShardTransaction, LoopReads.Tries> missing = new HashMap<>();
  private final Map<TableId, TableRules> newRules = new HashMap<>();

  /** A new primary key or unique value, and the table that it is in now. */
  private record Claim(TableId table, UniqueValue value) {}

  FitCheck(ShardTerm term, LockTable locks, DatabaseId database, SwitchPlan plan) {
    this.plan = plan;
    this.term = term;
    this.locks = locks;
    this.database = database;
    this.translation = new Translation(plan.change());
    this.foreignKeys = new KeyFit(term, database, plan);
  }

  /**
   * Returns how many of the changes are to tables that the switch alters, references or needs
   * empty.
   */
  long touching(List<RowChange> changes) {
    return changes.stream()
        .filter(change ->
            translation.alteration(change.table()) != null
                || plan.requiresEmpty(change.table())
                || foreignKeys.concerns(change.table()))
        .count();
  }

  /** Does as {@link #fits}, or throws {@link Miss} if it must be asked again after a fetch. */
  boolean fitsFromMemory(ShardTransaction transaction, List<RowChange> changes) {
    LoopReads.Tries tries = Objects.requireNonNullElseGet(missing.remove(transaction), term::tries);
    int kept = transaction.locks().size();
    try {
      return tries.run(() -> fits(transaction, changes));
    } catch (Miss miss) {
      locks.releaseLatest(transaction, kept);
      missing.put(transaction, tries);
      throw miss;
    }
  }

  /**
   * Returns whether the changes fit, which needs complete shadows, and if so locks their claims.
   */
  boolean fits(ShardTransaction transaction, List<RowChange> changes) {
    if (changes.stream().anyMatch(change -> plan.requiresEmpty(change.table()))) {
      return false;
    }
    int kept = transaction.locks().size();
    try {
      if (claims(changes).stream().allMatch(claim -> lock(transaction, claim) && !inShadow(claim))
          && foreignKeys.fits(transaction, changes)) {
        return true;
      }
    } catch (SqlException e) {
      // The error is the new schema's, and no concern of this write's client.
    }
    locks.releaseLatest(transaction, kept);
    return false;
  }

  /** Locks the claims of changes that an earlier leader found to fit. */
  void reclaim(ShardTransaction transaction, List<RowChange> changes) {
    claims(changes).forEach(claim -> lock(transaction, claim));
    foreignKeys.reclaim(transaction, changes);
  }

  /** Returns what the changes take and did not have, or throws if they do not fit by themselves. */
  private Set<Claim> claims(List<RowChange> changes) {
    var taken = new LinkedHashSet<Claim>();
    var given = new HashSet<Claim>();
    for (RowChange change : changes) {
      Altered alteration = translation.alteration(change.table());
      if (alteration == null) {
        continue;
      }
      TableRules rules = rules(alteration);
      for (RowChange part : translation.apply(change)) {
        given.addAll(claimsOf(change.table(), rules, part.key(), part.before()));
        Bytes row = part.after();
        if (row != null) {
          rules.validate(row);
          for (Claim claim : claimsOf(change.table(), rules, part.key(), row)) {
            if (!taken.add(claim)) {
              throw Violations.unique(rules, claim.value().index(), row);
            }
          }
        }
      }
    }
    taken.removeAll(given);
    return taken;
  }

  private List<Claim> claimsOf(TableId table, TableRules rules, Bytes key, @Nullable Bytes row) {
    var claims = new ArrayList<Claim>();
    if (row != null && !translation.keepsKeys(table)) {
      claims.add(new Claim(table, new UniqueValue(rules.table().primaryKey().id(), key)));
    }
    rules.uniqueValues(row).forEach(value -> claims.add(new Claim(table, value)));
    return claims;
  }

  private boolean lock(ShardTransaction transaction, Claim claim) {
    return locks.tryAcquire(
        transaction,
        LockKey.unique(database, claim.value().index(), claim.value().value()),
        transaction.step());
  }

  private boolean inShadow(Claim claim) {
    Table after = Objects.requireNonNull(translation.alteration(claim.table())).after();
    TableReader shadow = term.database(database).shadow(after.id(), term.shard().store());
    UniqueValue value = claim.value();
    if (value.index().equals(after.primaryKey().id())) {
      return shadow.get(value.value()) != null;
    }
    try (RowCursor entries = shadow.scanIndex(value.index(), value.entries(), false)) {
      return entries.next();
    }
  }

  private TableRules rules(Altered alteration) {
    return newRules.computeIfAbsent(
        alteration.before().id(), _ -> new TableRules(alteration.after()));
  }
}
