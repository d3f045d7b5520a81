package io.anabranch.gateway;

import static io.anabranch.gateway.session.Settings.INITIAL;

import io.anabranch.base.Scheduler;
import io.anabranch.gateway.activity.LoginLog;
import io.anabranch.gateway.activity.SessionDirectory;
import io.anabranch.gateway.check.StatementCheck;
import io.anabranch.gateway.frontend.Listener;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.gateway.limits.MessageRoom;
import io.anabranch.gateway.session.CounterNews;
import io.anabranch.gateway.session.Counters;
import io.anabranch.gateway.session.Databases;
import io.anabranch.gateway.session.SchemaChanges;
import io.anabranch.gateway.session.Services;
import io.anabranch.gateway.session.Setting;
import io.anabranch.gateway.session.WriteLatency;
import io.anabranch.gateway.statements.StatementStatistics;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.tcp.ClientPorts;
import io.anabranch.net.tcp.ClientTls;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.control.HealthRequests;
import io.anabranch.protocol.control.TrafficRequests;
import io.anabranch.query.run.MemoryBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves one cluster to PostgreSQL clients. It keeps no data, and needs the catalog only for DDL.
 */
public final class Gateway implements AutoCloseable {
  /**
   * How a gateway is run.
   *
   * @param tls if given, clients must use it
   * @param branches whether it serves the branch cluster rather than production
   * @param scratch a folder for sorts that do not fit in memory
   * @param placement where new tables go, unless a session or a statement says otherwise
   * @param gateways all those of its cluster, in the order of the cluster file
   * @param usersFile where it notes the newest users that it has seen
   * @param statementsFile where it keeps the statistics of its statements
   * @param recordsLogins false for a rehearsal, whose client reaches no real database
   */
  public record Settings(
      InetSocketAddress listen,
      @Nullable ClientTls tls,
      boolean branches,
      Path scratch,
      TablePlacement placement,
      List<NodeId> gateways,
      @Nullable Path usersFile,
      @Nullable Path statementsFile,
      boolean recordsLogins) {
    public Settings(
        InetSocketAddress listen, @Nullable ClientTls tls, boolean branches, Path scratch) {
      this(listen, tls, branches, scratch, TablePlacement.SHARDED, List.of(), null, null, false);
    }
  }

  private final Listener listener;
  private final SessionDirectory sessions;
  private final StatementStatistics statistics;
  private final List<Transport.Registration> served;

  private Gateway(
      Listener listener,
      SessionDirectory sessions,
      StatementStatistics statistics,
      List<Transport.Registration> served) {
    this.listener = listener;
    this.sessions = sessions;
    this.statistics = statistics;
    this.served = served;
  }

  /** Starts listening. It waits for no other node. */
  public static Gateway start(
      Settings settings,
      Topology topology,
      Transport transport,
      ClientPorts ports,
      Scheduler scheduler) {
    try {
      Files.createDirectories(settings.scratch());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    WriteLatency latency = new WriteLatency(scheduler);
    var memory = new MemoryBudget(Runtime.getRuntime().maxMemory() / 3);
    var messages =
        new MessageRoom(
            Runtime.getRuntime().maxMemory() / 5, Limits.MESSAGE_WAIT, scheduler::nanos);
    var shards = settings.branches() ? topology.branch() : topology.production();
    var sessions = new SessionDirectory(transport, scheduler, settings.gateways());
    var counterNews = new CounterNews(transport);
    var statistics =
        new StatementStatistics(scheduler, settings.branches() ? null : settings.statementsFile());
    var check = new StatementCheck(statistics, scheduler, shards.size());
    Supplier<Services> services =
        () -> {
          var cluster =
              new ClusterClient(
                  Router.witnessing(transport, scheduler, shards),
                  scheduler,
                  () -> messages.isShort() || memory.isShort());
          return new Services(
              scheduler,
              cluster,
              new Databases(cluster, settings.branches()),
              new SchemaChanges(transport, scheduler, topology.catalog()),
              new Counters(cluster, scheduler, counterNews),
              sessions,
              memory,
              latency,
              statistics,
              settings.scratch(),
              INITIAL.with(Setting.PLACEMENT, settings.placement().label()));
        };
    Listener listener =
        new Listener(
            settings.listen(),
            ports,
            settings.tls(),
            scheduler,
            messages,
            settings.usersFile(),
            settings.recordsLogins()
                ? new LoginLog(transport.self(), scheduler::nanos, scheduler::epochMillis)
                : null,
            services);
    sessions.start();
    listener.start();
    return new Gateway(
        listener,
        sessions,
        statistics,
        List.of(
            counterNews.serve(),
            transport.serve(
                Topology.NODE_GROUP,
                TrafficRequests.Check.class,
                Set.of(NodeKind.CATALOG),
                (_, request) -> scheduler.offload(() -> check.check(request))),
            transport.serve(
                Topology.NODE_GROUP,
                TrafficRequests.ListStatements.class,
                Set.of(transport.kind()),
                (_, request) -> scheduler.offload(() -> statistics.list(request.viewer()))),
            transport.serve(
                Topology.NODE_GROUP,
                TrafficRequests.ReadScans.class,
                Set.of(transport.kind()),
                (_, _) -> scheduler.offload(statistics::scans)),
            transport.serve(
                Topology.NODE_GROUP,
                HealthRequests.SampleLatency.class,
                Set.of(NodeKind.CATALOG),
                (_, _) -> CompletableFuture.completedFuture(latency.lastSecond()))));
  }

  public int port() {
    return listener.port();
  }

  /** Returns why clients cannot log in, or null if they can. */
  public @Nullable String problem() {
    return listener.problem();
  }

  @Override
  public void close() {
    served.forEach(Transport.Registration::close);
    listener.close();
    sessions.close();
    statistics.close();
  }
}
