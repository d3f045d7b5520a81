package io.anabranch.branching.legacy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.History;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ForwardingDatabase;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;

/**
 * A held branch, which shows no table that 0.1.0 fed across a conversion with no way back. The true
 * old values are on no disk, and nothing tells which rows were written since.
 */
public record GuessingDatabase(Database below, Branch branch, History history)
    implements ForwardingDatabase {
  /** A switch may need to read the table, since a rebase or an edit is the way out. */
  public static Database of(Database database, Branch branch, History history) {
    return branch.hold() == null
            || branch.pending() != null
            || branch.base().productionVersion() <= branch.anchor().productionVersion()
        ? database
        : new GuessingDatabase(database, branch, history);
  }

  @Override
  public TableReader table(TableId table, StoreReader store) {
    if (history.isGuessedBy(branch, table)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "release 0.1.0 guessed this branch's values of table \"%s\" after a merge had converted them; rebase the branch"
              .formatted(schema().table(table).name()));
    }
    return below.table(table, store);
  }
}
