package io.anabranch.gateway.introspect;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.activity.SessionDirectory;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.session.Session;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.control.SessionRequests.SessionList;
import io.anabranch.protocol.control.SessionRequests.SessionReport;
import io.anabranch.protocol.control.SessionRequests.Stop;
import io.anabranch.protocol.control.SessionRequests.Stopped;
import io.anabranch.protocol.sql.LockRequests;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.query.run.Execution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The cluster's sessions and their locks, as one statement's user may see them. The shards are
 * asked only if locks are wanted. A node that is silent is left out, with a warning.
 */
final class SessionSurvey {
  /** A session, and where it runs. */
  record Seen(NodeId gateway, SessionReport report) {}

  /** A lock of such a session. */
  record Lock(SessionReport owner, int shard, LockRequests.Lock lock) {
    boolean isGranted() {
      return lock.blockers().isEmpty();
    }
  }

  private final Session session;
  private final SessionDirectory directory;
  private final Map<Integer, Seen> byPid = new TreeMap<>();
  private final Map<TransactionId, Integer> owners = new HashMap<>();
  private final Supplier<ImmutableListMultimap<Integer, Lock>> locks =
      Suppliers.memoize(this::askShards);

  private SessionSurvey(Execution execution) {
    session = Exchange.of(execution).session();
    directory = session.services().sessions();
    List<NodeId> silent = new ArrayList<>(directory.gateways());
    for (SessionList list : directory.list(directory.viewer(session.id()))) {
      silent.remove(list.gateway());
      list.owners().forEach(owner -> owners.put(owner.transaction(), owner.pid()));
      for (SessionReport report : list.sessions()) {
        execution.hold(List.of(report.activity().query()), "the list of sessions");
        byPid.put(report.pid(), new Seen(list.gateway(), report));
      }
    }
    silent.forEach(gateway ->
        warn("gateway " + gateway.name() + " does not answer, so its sessions are left out"));
  }

  static SessionSurvey of(Execution execution) {
    return execution.once(
        SessionSurvey.class, SessionSurvey.class, () -> new SessionSurvey(execution));
  }

  List<Seen> sessions() {
    return List.copyOf(byPid.values());
  }

  List<Lock> locks() {
    return locks.get().values().asList();
  }

  Optional<Lock> awaitedBy(int pid) {
    return locks.get().get(pid).stream().filter(lock -> !lock.isGranted()).findFirst();
  }

  /** As in PostgreSQL, a transaction that has no session counts as 0. */
  List<Long> blockersOf(int pid) {
    return locks.get().get(pid).stream()
        .flatMap(lock -> lock.lock().blockers().stream())
        .map(blocker -> (long) owners.getOrDefault(blocker, 0))
        .distinct()
        .toList();
  }

  /** Returns whether there is such a session. */
  boolean stop(int pid, boolean terminates) {
    Seen known = byPid.get(pid);
    List<Stopped> answers =
        directory.stop(
            known == null ? directory.gateways() : List.of(known.gateway()),
            new Stop(directory.viewer(session.id()), pid, terminates));
    if (answers.contains(Stopped.FORBIDDEN)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "only an administrator may stop another user's session");
    }
    session.cancellation().check();
    if (!answers.contains(Stopped.YES)) {
      warn("PID " + pid + " is not a session of this cluster");
    }
    return answers.contains(Stopped.YES);
  }

  private ImmutableListMultimap<Integer, Lock> askShards() {
    List<LockRequests.Locks> shards = session.services().cluster().locks();
    int silent = session.services().cluster().shardCount() - shards.size();
    if (silent > 0) {
      warn("the locks of shards that do not answer (" + silent + ") are left out");
    }
    var found = ImmutableListMultimap.<Integer, Lock>builder();
    for (LockRequests.Locks shard : shards) {
      for (LockRequests.Lock lock : shard.locks()) {
        Optional.ofNullable(owners.get(lock.transaction()))
            .map(byPid::get)
            .ifPresent(seen ->
                found.put(seen.report().pid(), new Lock(seen.report(), shard.shard(), lock)));
      }
    }
    return found.build();
  }

  private void warn(String message) {
    session.warn(new SqlException(SqlState.WARNING, message));
  }
}
