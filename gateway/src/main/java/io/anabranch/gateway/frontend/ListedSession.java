package io.anabranch.gateway.frontend;

import io.anabranch.gateway.activity.SessionDirectory;
import io.anabranch.gateway.session.Session;
import io.anabranch.protocol.control.SessionRequests.SessionReport;
import io.anabranch.protocol.control.SessionRequests.Viewer;
import io.anabranch.protocol.sql.TransactionId;
import java.net.InetSocketAddress;
import java.util.List;

/** A connection's session, as the directory sees and stops it. */
record ListedSession(
    Connection connection, InetSocketAddress client, Session session, Users users, long started)
    implements SessionDirectory.Entry {
  @Override
  public SessionReport report() {
    return new SessionReport(
        session.id(),
        session.user(),
        session.databaseName(),
        client.getAddress().getHostAddress(),
        client.getPort(),
        started,
        session.activity());
  }

  @Override
  public Viewer viewer() {
    return new Viewer(session.user(), users.isAdministrator(session.user()));
  }

  @Override
  public List<TransactionId> transactions() {
    return session.transactions();
  }

  @Override
  public void cancel() {
    session.cancellation().request();
  }

  @Override
  public void terminate() {
    connection.terminate();
  }
}
