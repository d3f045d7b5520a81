package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.api.Sessions;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.control.Activity;
import io.anabranch.protocol.control.SessionRequests;
import io.anabranch.protocol.control.SessionRequests.SessionReport;
import io.anabranch.protocol.control.SessionRequests.Stopped;
import io.anabranch.protocol.control.SessionRequests.Viewer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Shows and stops the sessions of both clusters' gateways. */
record SessionCommands(CatalogTerm term, Nodes nodes) {
  private static final int MOST_LISTED = 500;

  private record Found(NodeId gateway, SessionReport report) {
    Sessions.Session view() {
      Activity activity = report.activity();
      return new Sessions.Session(
          gateway.name(),
          report.pid(),
          report.user(),
          report.database(),
          activity.state().label(),
          Instant.ofEpochMilli(activity.transactionStart()).toString(),
          activity.query());
    }
  }

  Sessions list(Caller caller) {
    List<Found> busy = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    nodes
        .askGateways(_ -> true, new SessionRequests.ListSessions(viewer(caller)))
        .forEach((gateway, answer) ->
            answer.ifPresentOrElse(
                list ->
                    list.sessions().stream()
                        .filter(report -> report.activity().state() != Activity.State.IDLE)
                        .forEach(report -> busy.add(new Found(gateway, report))),
                () -> silent.add(gateway.name())));
    busy.sort(Comparator.comparingLong(found -> found.report().activity().transactionStart()));
    return new Sessions(
        busy.stream().limit(MOST_LISTED).map(Found::view).toList(), busy.size(), silent);
  }

  Sessions stop(Caller caller, Sessions.Stop request) {
    if (caller.earlier(term.state()).isEmpty()) {
      signal(caller, request);
      caller.once(
          term,
          draft -> {
            audit(draft, caller, request, "");
            return 0;
          });
    }
    return list(caller);
  }

  private void signal(Caller caller, Sessions.Stop request) {
    var stop = new SessionRequests.Stop(viewer(caller), request.pid(), request.terminate());
    Stopped stopped =
        nodes.askGateways(id -> id.name().equals(request.gateway()), stop).values().stream()
            .findFirst()
            .orElseThrow(() -> new ApiException(Kind.NOT_FOUND, "there is no such gateway"))
            .orElseThrow(() -> unanswered(caller, request));
    switch (stopped) {
      case YES -> {}
      case FORBIDDEN ->
          throw new ApiException(
              Kind.FORBIDDEN, "only an administrator may stop another user's session");
      case NO_SUCH_SESSION -> throw new ApiException(Kind.NOT_FOUND, "that session has ended");
    }
  }

  /** The gateway may still get the signal, so the attempt is recorded. */
  private ApiException unanswered(Caller caller, Sessions.Stop request) {
    term.update(draft -> audit(draft, caller, request, ", with no answer"));
    return new ApiException(Kind.FAILED, "the gateway does not answer");
  }

  private static void audit(Draft draft, Caller caller, Sessions.Stop request, String outcome) {
    draft.audit(
        caller.name(),
        request.terminate() ? "session.terminate" : "session.cancel",
        String.valueOf(request.gateway()),
        "pid " + request.pid() + outcome);
  }

  private static Viewer viewer(Caller caller) {
    return new Viewer(caller.name(), caller.user().may(Role.ADMINISTRATOR));
  }
}
