package io.anabranch.shard.txn;

import io.anabranch.protocol.sql.StatementRequests.Step;
import java.util.Map;
import java.util.TreeMap;

/**
 * Says whether a transaction's state here is the one that its gateway knows.
 *
 * <p>Each leader gives the state a token of its own. A gateway that holds an earlier leader's token
 * may go on only if every step that it keeps was saved, and has not been run again since.
 */
final class Lineage {
  final long token;
  private final Map<Long, Integer> stepsByEarlierToken = new TreeMap<>();

  Lineage(long token) {
    this.token = token;
  }

  void inherit(Map<Long, Integer> stepsByToken) {
    stepsByEarlierToken.putAll(stepsByToken);
  }

  boolean admits(Step step) {
    if (step.token() == token) {
      stepsByEarlierToken.clear();
      return true;
    }
    return step.token() == 0
        || step.keepThrough() <= stepsByEarlierToken.getOrDefault(step.token(), -1);
  }

  void undoneAfter(int step) {
    stepsByEarlierToken.replaceAll((_, shared) -> Math.min(shared, step));
  }

  /** Returns what the next leader inherits, if the state is saved as it stood after the step. */
  Map<Long, Integer> savedAfter(int step) {
    var stepsByToken = new TreeMap<>(stepsByEarlierToken);
    stepsByToken.put(token, step);
    return stepsByToken;
  }
}
