package io.anabranch.cli.backfill;

import com.google.common.base.Strings;
import io.anabranch.api.BackfillPlan;
import io.anabranch.cli.backfill.ProgressTable.Premises;
import io.anabranch.cli.backfill.ProgressTable.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * One walk through the table. Its parts' places count only while all that it began under still
 * holds.
 *
 * @param parts where it carries on, if it is under way
 */
record Pass(State state, KeyWatch keys, long rowsChanged, List<Row> parts) {
  private Pass(State state, KeyWatch keys, long rowsChanged) {
    this(state, keys, rowsChanged, List.of());
  }

  enum State {
    BEGUN,
    UNDER_WAY,
    JUST_FINISHED,
    FINISHED_BEFORE
  }

  /**
   * Begins, carries on or ends the pass, or throws if what it has done cannot be carried on.
   *
   * @param repeat whether a backfill that has finished starts again
   */
  static Pass review(Connection connection, BackfillPlan plan, boolean repeat) throws SQLException {
    var table = new ProgressTable(connection, plan);
    ProgressTable.Locked locked = table.lock();
    // Another command may move the parts on until they are locked, so earlier marks would not do.
    KeyWatch keys = KeyWatch.begin(connection, plan);
    var now =
        new Premises(
            plan.target(), Strings.nullToEmpty(plan.meaning()), plan.schemaVersion(), keys);
    ProgressTable.Saved saved = locked.saved(now);
    List<Row> parts = saved.parts();
    long changed = parts.stream().mapToLong(row -> row.position().changed()).sum();
    Premises then = saved.premises();
    boolean replaced = !then.target().equals(now.target());
    if (saved.finished() && !repeat) {
      if (replaced) {
        throw table.placeLost("its table, or a column that it sets, has been replaced");
      }
      return new Pass(State.FINISHED_BEFORE, keys, changed);
    }
    if (saved.finished() || parts.isEmpty()) {
      table.begin(saved, now, 0);
      return new Pass(State.BEGUN, keys, 0);
    }
    boolean meansTheSame =
        !replaced && then.mayMeanTheSameAs(now) && then.schemaVersion() >= plan.valuesKeptSince();
    boolean rowsStayed =
        table.hasThePlansParts(parts)
            && then.schemaVersion() >= plan.keysKeptSince()
            && !keys.differsFrom(then.keys());
    if (changed > 0 && !meansTheSame) {
      throw table.placeLost("something that it reads or sets has been replaced or rewritten");
    }
    if (changed > 0 && !rowsStayed && !plan.skipsDoneRows()) {
      throw table.placeLost("rows may have taken other keys or shards");
    }
    if (!meansTheSame || !rowsStayed) {
      table.begin(saved, now, changed);
      return new Pass(State.BEGUN, keys, changed);
    }
    boolean finished = parts.stream().allMatch(row -> row.position().finished());
    table.save(now, finished);
    return new Pass(finished ? State.JUST_FINISHED : State.UNDER_WAY, keys, changed, parts);
  }
}
