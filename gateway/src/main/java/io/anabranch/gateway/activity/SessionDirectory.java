package io.anabranch.gateway.activity;

import com.google.common.collect.ImmutableMap;
import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.control.SessionRequests;
import io.anabranch.protocol.control.SessionRequests.Greet;
import io.anabranch.protocol.control.SessionRequests.ListSessions;
import io.anabranch.protocol.control.SessionRequests.Owner;
import io.anabranch.protocol.control.SessionRequests.SessionList;
import io.anabranch.protocol.control.SessionRequests.SessionReport;
import io.anabranch.protocol.control.SessionRequests.Stop;
import io.anabranch.protocol.control.SessionRequests.Stopped;
import io.anabranch.protocol.control.SessionRequests.Viewer;
import io.anabranch.protocol.sql.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows this gateway's sessions, and asks the cluster's other gateways about theirs. Any thread.
 */
public final class SessionDirectory implements AutoCloseable {
  /** A session, as other threads may use it. */
  public interface Entry {
    SessionReport report();

    Viewer viewer();

    List<TransactionId> transactions();

    void cancel();

    void terminate();
  }

  public static final Duration GREETING_GAP = Duration.ofMinutes(1);

  private static final Logger LOG = LoggerFactory.getLogger(SessionDirectory.class);
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final int PIDS_OF_A_GATEWAY = 1_000_000;

  private final Transport transport;
  private final Scheduler scheduler;
  private final List<NodeId> configured;
  private final Map<NodeId, Long> greetedAtNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
  private final List<Transport.Registration> registrations = new ArrayList<>();
  private final SlowLog slowLog = new SlowLog();
  private int lastNumber;

  /** Takes the cluster's gateways in the order of the cluster file. */
  public SessionDirectory(Transport transport, Scheduler scheduler, List<NodeId> gateways) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.configured = List.copyOf(gateways);
  }

  /** Starts to answer the other gateways. */
  public synchronized void start() {
    // So that a pid from before a restart is unlikely to name a new session.
    lastNumber = scheduler.random().nextInt(PIDS_OF_A_GATEWAY);
    serve(ListSessions.class, (_, request) -> scheduler.offload(() -> listHere(request)));
    serve(Stop.class, (_, request) -> scheduler.offload(() -> stopHere(request)));
    serve(
        Greet.class,
        (caller, _) -> {
          greetedAtNanos.put(caller.id(), scheduler.nanos());
          return CompletableFuture.completedFuture(Done.DONE);
        });
  }

  public synchronized void answerUserChecks(Function<SessionRequests.CheckUsers, Long> check) {
    serve(
        SessionRequests.CheckUsers.class,
        (_, request) -> scheduler.spawn("sql-users-check", () -> check.apply(request)));
  }

  private <R, Q extends Request<R>> void serve(Class<Q> type, Transport.Handler<Q, R> handler) {
    registrations.add(
        transport.serve(
            Topology.NODE_GROUP, type, Set.of(transport.kind(), NodeKind.CATALOG), handler));
  }

  /** Returns an unused id, whose millions are this gateway's place in the cluster file. */
  public synchronized int newPid() {
    int first = (configured.indexOf(transport.self()) + 1) * PIDS_OF_A_GATEWAY;
    do {
      lastNumber = lastNumber % (PIDS_OF_A_GATEWAY - 1) + 1;
    } while (entries.containsKey(first + lastNumber));
    return first + lastNumber;
  }

  public void add(int pid, Entry entry) {
    entries.put(pid, entry);
  }

  public void remove(int pid) {
    entries.remove(pid);
  }

  /** Returns the user of one of this gateway's sessions. */
  public Viewer viewer(int pid) {
    return Objects.requireNonNull(entries.get(pid)).viewer();
  }

  public SlowLog slowLog() {
    return slowLog;
  }

  public void greet() {
    ask(configured, new Greet(), _ -> Done.DONE);
  }

  /** Returns all the cluster's gateways. */
  public List<NodeId> gateways() {
    greetedAtNanos.values().removeIf(at -> scheduler.nanos() - at > 3 * GREETING_GAP.toNanos());
    return Stream.of(configured, greetedAtNanos.keySet(), List.of(transport.self()))
        .flatMap(Collection::stream)
        .distinct()
        .toList();
  }

  public List<NodeId> otherGateways() {
    return gateways().stream().filter(gateway -> !gateway.equals(transport.self())).toList();
  }

  /** Returns the answers of those of some other gateways that give one in time. */
  public <R> Map<NodeId, R> askOthers(List<NodeId> gateways, Request<R> request) {
    return ImmutableMap.copyOf(
        scheduler.await(
            Futures.successes(
                gateways.stream()
                    .map(gateway ->
                        transport
                            .call(gateway, Topology.NODE_GROUP, request, PATIENCE)
                            .thenApply(answer -> Map.entry(gateway, answer)))
                    .toList())));
  }

  /** Returns the lists of those gateways that answer in time. */
  public List<SessionList> list(Viewer viewer) {
    return ask(gateways(), new ListSessions(viewer), this::listHere);
  }

  /** Returns the answers of those of the gateways that give one in time. */
  public List<Stopped> stop(List<NodeId> gateways, Stop request) {
    return ask(gateways, request, this::stopHere);
  }

  private <R, Q extends Request<R>> List<R> ask(
      List<NodeId> gateways, Q request, Function<Q, R> here) {
    return scheduler.await(
        Futures.successes(
            gateways.stream()
                .map(gateway ->
                    gateway.equals(transport.self())
                        ? CompletableFuture.completedFuture(here.apply(request))
                        : transport.call(gateway, Topology.NODE_GROUP, request, PATIENCE))
                .toList()));
  }

  private SessionList listHere(ListSessions request) {
    List<Owner> owners = new ArrayList<>();
    entries.forEach(
        (pid, entry) -> entry.transactions().forEach(id -> owners.add(new Owner(id, pid))));
    return new SessionList(
        transport.self(),
        entries.values().stream().map(Entry::report).filter(request.viewer()::may).toList(),
        owners);
  }

  private Stopped stopHere(Stop request) {
    Entry entry = entries.get(request.pid());
    if (entry == null) {
      return Stopped.NO_SUCH_SESSION;
    }
    if (!request.viewer().may(entry.report())) {
      return Stopped.FORBIDDEN;
    }
    LOG.info(
        "User {} {} session {}",
        request.viewer().user(),
        request.terminates() ? "terminates" : "cancels",
        request.pid());
    if (request.terminates()) {
      entry.terminate();
    } else {
      entry.cancel();
    }
    return Stopped.YES;
  }

  @Override
  public synchronized void close() {
    registrations.forEach(Transport.Registration::close);
  }
}
