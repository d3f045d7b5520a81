package io.anabranch.catalog.service;

import io.anabranch.api.AuditLog;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.protocol.control.RecordLogins;
import io.anabranch.protocol.control.RecordLogins.Logins;
import java.util.Set;
import java.util.stream.Collectors;

/** Puts the logins that gateways report into the audit log. */
public final class LoginRecords {
  private LoginRecords() {}

  /** A report names its gateway and its times, so an equal one is a repeat. */
  public static Done add(CatalogTerm term, Peer gateway, RecordLogins request) {
    boolean production = gateway.kind() == NodeKind.PRODUCTION_GATEWAY;
    if (request.logins().size() > RecordLogins.LIMIT
        || request.logins().stream()
            .anyMatch(each -> each.database().equals(CatalogState.PRODUCTION_NAME) != production)) {
      throw new CallException.Refused("a gateway may report only its own cluster's logins");
    }
    term.update(draft -> {
      Set<Logins> known =
          draft.state().audit().values().stream()
              .filter(AuditLog::isLogin)
              .map(entry -> new Logins(entry.user(), entry.subject(), entry.detail()))
              .collect(Collectors.toSet());
      request.logins().stream()
          .filter(each -> !known.contains(each))
          .forEach(
              each -> draft.audit(each.user(), AuditLog.LOGIN, each.database(), each.detail()));
    });
    return Done.DONE;
  }
}
