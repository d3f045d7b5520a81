package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Sequence;
import io.anabranch.protocol.Counter;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.DdlRequests;
import org.jspecify.annotations.Nullable;

/**
 * Reads how far a counter has come. A sequence's values may be anywhere in production's rows, even
 * inside texts, so the dump of a branch must pass production's counter as well as its own.
 */
public final class CounterReads {
  private CounterReads() {}

  /** Returns the first position that no row can hold, and that is a whole step above the last. */
  public static long next(Session session, Counter counter) {
    if (!counter.isSequence()) {
      long count = session.database().counter(counter.id());
      Counter early = counter.early();
      return counter.aligned(
          early != null && count == 0
              ? Math.min(0, session.database().counter(early.id()) - counter.origin())
              : counter.positionOf(count));
    }
    long next = read(session, counter.id(), counter.name());
    long highest = read(session, Sequence.idOfHighest(counter.id()), counter.name()) - 1;
    return highest < 0 ? next : Math.max(next, counter.stepAbove(highest));
  }

  /** Returns the highest value of a sequence that was taken here or on production, or -1. */
  static long highest(Session session, long sequence) {
    return withProduction(
            session, Sequence.idOfHighest(sequence), "a sequence's maximum cannot be set", null)
        - 1;
  }

  private static long read(Session session, long id, String name) {
    return session.settings().areOfDump()
        ? withProduction(
            session,
            id,
            "sequence \"" + name + "\" cannot be dumped",
            "Leave out its value with --exclude-table-data, and set it yourself.")
        : session.database().counter(id);
  }

  private static long withProduction(
      Session session, long id, String refusal, @Nullable String hint) {
    long own = session.database().counter(id);
    if (session.databaseId().equals(DatabaseId.PRODUCTION)) {
      return own;
    }
    var request = new DdlRequests.ReadProductionCounter(id);
    try {
      return Math.max(own, session.services().schemaChanges().ask(request, true).first());
    } catch (SqlException e) {
      throw e.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
          ? new SqlException(
              SqlState.CANNOT_CONNECT_NOW,
              refusal + " while production or the catalog does not answer",
              null,
              hint)
          : e;
    }
  }
}
