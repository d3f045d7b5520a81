package io.anabranch.checker.check;

/** What a history must show. Each rule is a part of a promise or of the interface. */
public enum Rule {
  /** An acknowledged write stays, once, and no version of a row has two writers. */
  NO_WRITE_LOST,
  /** A row holds exactly what its writes made of it, and a scan has each row once. */
  NO_ROW_CHANGED,
  NO_FAILED_WRITE_PRESENT,
  /** A transaction is there on all its shards and tables or on none. */
  TRANSACTIONS_ATOMIC,
  /** A COPY leaves all its rows if it was acknowledged, none if it failed, and never some. */
  COPY_WHOLE_OR_ABSENT,
  /** Every query sees all of a large commit or none, and an acknowledged one exactly once. */
  LARGE_COMMIT_WHOLE_OR_ABSENT,
  /** A transaction's schema change and its rows are both there or both absent. */
  DDL_COMMITS_WITH_ROWS,
  /** A sum over several shards never sees part of a transfer, or part of a branch's reset. */
  ONE_INSTANT,
  /** Once a reset has returned, no earlier write on the branch shows. */
  RESET_DISCARDS_WRITES,
  /** Each writer of a hot row is there if it was acknowledged, and not if it failed. */
  HOT_ROW_KEEPS_WRITES,
  /** Merges without a copy, overlapping merges and reverts lose, repeat and invent no write. */
  SIDE_TABLE_KEEPS_WRITES,
  /** A table has the schema of its last merge or revert, and never that of a paused merge. */
  EDITION_AS_COMMANDED,
  /** A column that is added again starts with its default, and a revert brings back the old one. */
  COLUMN_HAS_ITS_OWN_VALUES,
  /** Inserts, deletes, new keys and values outlive rewrites, changed enums and their reverts. */
  REVERT_KEEPS_ROWS,
  /** An enum's values have the names and the order that the table's schema gives them. */
  ENUM_AS_DECLARED,
  MISFIT_BLOCKS_REVERT,
  TOTALS_CONSERVED,
  /** Production's reads and writes of each key fit one order that respects real time. */
  LINEARIZABLE,
  /** Positions grow with each commit on a shard, and no two commits share one. */
  POSITIONS_ORDERED,
  /** A branch holds exactly the commits at or below P, and a paused one stands still. */
  BRANCH_EQUALS_MODEL,
  /** A cut never has a connection's later commit without its earlier one. */
  CUT_KEEPS_ORDER,
  P_NEVER_GOES_BACK,
  /** A new branch, and one that was waited for, has all that was acknowledged before. */
  P_CATCHES_UP,
  /** A write on a branch shows on no other database. */
  BRANCH_WRITES_STAY,
  NO_BRANCH_WRITE_LOST,
  /** Generated and rewritten values are right, and production's rows obey its constraint. */
  ROWS_TRANSLATED,
  /** A column goes by the name that the row's schema gives it. */
  RENAMES_APPLIED,
  NEW_KEY_APPLIED,
  /** A schema shows only once its swap is allowed, never if cancelled, and always once merged. */
  MERGE_WHOLE_OR_ABSENT,
  NEVER_OLD_AFTER_NEW,
  BRANCH_KEEPS_ITS_SCHEMA,
  CONFLICT_REFUSED,
  VERIFY_FINDS_NOTHING,
  /** Without a fault in production, no statement of a write takes over 300 ms. */
  NO_WRITE_BLOCKED,
  /** Losing a production leader holds no statement of a write for a second. */
  LEADER_LOSS_IS_BRIEF,
  /** A clean restart of a production replica holds no statement of a write for 100 ms. */
  RESTART_IS_BRIEF,
  ONLY_ALLOWED_ERRORS,
  /** Outside a transaction, a client sees delay and no error. */
  FAILOVER_GIVES_NO_ERROR,
  /** A clean restart of a production replica fails no write, and no read of under ten seconds. */
  RESTART_GIVES_NO_ERROR,
  /** A rolling restart touches no node while another of production's replicas is down. */
  RESTART_WAITS_FOR_PEERS,
  /** A transaction that was idle when its leader was lost goes on. */
  IDLE_TRANSACTION_SURVIVES,
  /** Overload is served slowly or refused as a limit, and past a limit it is refused. */
  OVERLOAD_REFUSED_CLEARLY,
  /** After a crash late in a long copy, most of what it ends with was made before the crash. */
  WORK_RESUMES,
  /** With no branch and no merge left, no disk keeps a mirror, or files of a build or a copy. */
  LEFTOVERS_REMOVED,
  REPLACED_MACHINE_STAYS_OUT,
  /** Off loopback, no row can be read from the packets between nodes. */
  TRAFFIC_ENCRYPTED,
  /** No node dies by itself, and all work goes on after a fault without an operator. */
  RECOVERS
}
