package io.anabranch.protocol.control;

import io.anabranch.net.Done;
import io.anabranch.net.Request;
import java.util.List;

/** Has the catalog put a gateway's logins into the audit log. It needs version 7. */
public record RecordLogins(List<Logins> logins) implements Request<Done> {
  /** The most that one request holds. */
  public static final int LIMIT = 100;

  /** One user's logins to one database, since the gateway last reported any. */
  public record Logins(String user, String database, String detail) {}
}
