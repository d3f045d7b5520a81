package io.anabranch.protocol.control;

import io.anabranch.base.WireTag;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.TransactionId;
import java.util.List;
import java.util.Set;

/** What the gateways of one cluster ask each other, and the catalog asks them. */
public final class SessionRequests {
  private SessionRequests() {}

  /** Who is asking. A user sees and stops their own sessions, and an administrator all. */
  public record Viewer(String user, boolean administrator) {
    public boolean may(SessionReport session) {
      return administrator || user.equals(session.user());
    }
  }

  /** Makes a gateway known to those whose cluster file is older than it. */
  public record Greet() implements Request<Done> {}

  /** Has a gateway look where a counter was set, before it gives another value of its blocks. */
  public record CounterSet(DatabaseId database, long counterId) implements Request<Done> {}

  /**
   * Has a gateway read the users now, and end the sessions that they bar, and those of dropped
   * branches. Gives the users' version. From version 7.
   *
   * @param branches all that exist, of those whose ids are below {@code order}
   */
  public record CheckUsers(Set<DatabaseId> branches, long order) implements Request<Long> {
    public boolean isDropped(DatabaseId branch) {
      return branch.value() < order && !branches.contains(branch);
    }
  }

  /** Lists a gateway's sessions. */
  public record ListSessions(Viewer viewer) implements Request<SessionList> {}

  /** The sessions that the viewer may see, and the owner of every open transaction. */
  public record SessionList(NodeId gateway, List<SessionReport> sessions, List<Owner> owners) {}

  /** The session that runs a transaction. */
  public record Owner(TransactionId transaction, int pid) {}

  /** One session. It started at so many milliseconds since 1970. */
  public record SessionReport(
      int pid,
      String user,
      String database,
      String clientAddress,
      int clientPort,
      long started,
      Activity activity) {}

  /** Cancels a session's statement, or ends the session. */
  public record Stop(Viewer viewer, int pid, boolean terminates) implements Request<Stopped> {}

  /** What came of a {@link Stop}. */
  public enum Stopped {
    @WireTag(0x10c521)
    YES,
    @WireTag(0x10c522)
    FORBIDDEN,
    @WireTag(0x10c523)
    NO_SUCH_SESSION
  }
}
