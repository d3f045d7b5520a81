package io.anabranch.gateway.frontend;

import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.statements.StatementStatistics.Meter;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the runs of one shared statement on production. Its text is looked at once a second for
 * each user, so most runs only add to a few counters. Any thread may use it.
 */
final class Metering {
  private static final long SAMPLE_MILLIS = 1000;

  /** The meter that one user's runs go to, and those of the others who share the statement. */
  private record Sample(String user, Meter meter, @Nullable Sample others) {}

  private record Samples(long takenMillis, @Nullable Sample first) {}

  private volatile Samples samples = new Samples(0, null);

  /** Counts a run that has succeeded, or the further rows of one that was suspended. */
  void count(
      SharedStatement statement,
      String text,
      Session session,
      boolean isCall,
      long rows,
      long nanos) {
    if (!isCounted(statement.statement()) || !session.databaseId().equals(DatabaseId.PRODUCTION)) {
      return;
    }
    long now = session.services().scheduler().epochMillis();
    Samples known = samples;
    if (Math.abs(now - known.takenMillis()) >= SAMPLE_MILLIS) {
      known = new Samples(now, null);
    }
    Sample sample = known.first();
    while (sample != null && !sample.user().equals(session.user())) {
      sample = sample.others();
    }
    if (sample == null) {
      sample = new Sample(session.user(), meter(statement, text, session), known.first());
      samples = new Samples(known.takenMillis(), sample);
    }
    sample.meter().count(isCall, rows, nanos, now);
  }

  private static Meter meter(SharedStatement statement, String text, Session session) {
    Planned plan = statement.lastPlan();
    return session
        .services()
        .statistics()
        .meter(
            session.user(),
            text,
            statement.declaredTypes(),
            session.schema(),
            plan == null ? List.of() : plan.tables().paths());
  }

  private static boolean isCounted(Statement statement) {
    return statement instanceof Query
        || statement instanceof Write
        || statement instanceof Copy
        || statement instanceof SessionStatement.Declare;
  }
}
