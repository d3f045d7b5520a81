package io.anabranch.protocol.client;

import io.anabranch.model.expr.Environment;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.StatementRequests;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The shards on which a transaction's foreign keys have work left, and when it is due. */
final class PendingKeys {
  private final Set<Integer> due = new TreeSet<>();
  private final Set<Integer> pending = new TreeSet<>();
  private final Set<Integer> everPending = new TreeSet<>();
  private Deferral deferral = Deferral.AS_DECLARED;
  private boolean severalSteps;
  private boolean restrictsAtEnd;
  private Environment environment = Environment.DEFAULT;

  void defer(Deferral chosen) {
    deferral = chosen;
  }

  Deferral deferral() {
    return restrictsAtEnd ? deferral.restrictingAtEnd() : deferral;
  }

  void startWrite(boolean severalSteps) {
    this.severalSteps = severalSteps;
    restrictsAtEnd = false;
  }

  void restrictAtEnd() {
    restrictsAtEnd = true;
  }

  boolean writeHasSeveralSteps() {
    return severalSteps;
  }

  void wroteIn(Environment environment) {
    this.environment = environment;
  }

  /** Returns that of the last write, for the defaults that its foreign keys may yet set. */
  Environment environment() {
    return environment;
  }

  void note(int shard, StatementRequests.@Nullable KeyReport report) {
    due.remove(shard);
    pending.remove(shard);
    if (report != null && report.pending()) {
      pending.add(shard);
      everPending.add(shard);
      if (report.due()) {
        due.add(shard);
      }
    }
  }

  /** A rollback to a savepoint may undo a check, and keep the write that needs it. */
  void rolledBack() {
    pending.addAll(everPending);
  }

  /** Returns those where it waits for the end of a statement. */
  List<Integer> due() {
    return List.copyOf(due);
  }

  List<Integer> all() {
    return List.copyOf(pending);
  }
}
