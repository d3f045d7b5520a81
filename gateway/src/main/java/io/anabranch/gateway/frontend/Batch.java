package io.anabranch.gateway.frontend;

/**
 * Whether a statement outside a transaction block shares its transaction with others: those of the
 * same query string, or those that were executed since the last Sync.
 */
final class Batch {
  private boolean inString;
  private boolean afterStatement;

  void beginString(int statementCount) {
    inString = statementCount > 1;
  }

  void noteStatement() {
    afterStatement = true;
  }

  void noteCommitOrRollback() {
    afterStatement = false;
  }

  void end() {
    inString = false;
    afterStatement = false;
  }

  boolean isStringOfStatements() {
    return inString;
  }

  boolean hasOtherStatements() {
    return inString || afterStatement;
  }
}
