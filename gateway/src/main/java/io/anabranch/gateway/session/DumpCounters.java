package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.DdlRequests;

/**
 * Reads how far a counter has come. A sequence's values may be anywhere in production's rows, even
 * inside texts, so the dump of a branch must pass production's counter as well as its own.
 */
public final class DumpCounters {
  private DumpCounters() {}

  /** Returns the first position that no row can hold. */
  public static long next(Session session, Counter counter) {
    long own = session.database().counter(counter.id());
    if (!counter.isSequence()
        || !session.settings().areOfDump()
        || session.databaseId().equals(DatabaseId.PRODUCTION)) {
      return own;
    }
    var request = new DdlRequests.ReadProductionCounter(counter.id());
    try {
      return Math.max(own, session.services().schemaChanges().ask(request, true).first());
    } catch (SqlException e) {
      throw e.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
          ? new SqlException(
              SqlState.CANNOT_CONNECT_NOW,
              "sequence \""
                  + counter.name()
                  + "\" cannot be dumped while production or the catalog does not answer",
              null,
              "Leave out its value with --exclude-table-data, and set it yourself.")
          : e;
    }
  }
}
