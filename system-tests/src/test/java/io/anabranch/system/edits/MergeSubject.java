package io.anabranch.system.edits;

import io.anabranch.model.schema.Table;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Anabranch, as far as it takes to edit, write and merge table {@code t}. */
interface MergeSubject {
  /** Rows written on a branch have numbers from here. */
  int FIRST_OWN_ROW = 1000;

  enum Outcome {
    DONE,
    CONFLICT,
    MISFIT
  }

  /** Gives production a new, empty table. */
  void start(List<String> statements) throws Exception;

  void createBranch(String branch) throws Exception;

  void dropBranch(String branch) throws Exception;

  /** Runs statements as one change, and returns whether they were accepted. */
  boolean edit(String branch, List<String> statements, String zone);

  void write(String database, Timeline.RowWrite write);

  /** Merges a branch, which then takes production's schema if its own rows fit that. */
  Outcome merge(String branch) throws Exception;

  Outcome rebase(String branch);

  /** Returns whether the last merge had a branch rebased unasked. */
  default boolean rebasedItself(String branch) {
    return false;
  }

  Table table(String database);

  /** Returns columns of the rows that were written in a database itself, ordered by number. */
  List<String> rows(String database, Collection<String> columns);

  /**
   * Returns columns as a branch from just before the last merge shows them, once production has
   * written every row again. It is nothing if that branch had to stop.
   */
  Optional<List<String>> olderRows(Collection<String> columns);
}
