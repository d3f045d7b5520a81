package io.anabranch.catalog.service;

import com.google.common.collect.Maps;
import io.anabranch.api.UpgradeStatus;
import io.anabranch.api.UpgradeStatus.State;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate.Level;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.control.VersionRequests;
import io.anabranch.protocol.control.VersionRequests.Build;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Logs each step of an upgrade, and then tells the nodes of it. */
final class Upgrades {
  private static final Duration RETRY = Duration.ofMillis(200);

  /** A node that lost its disk writes the older formats until it is told again. */
  private static final Duration REMINDER = Duration.ofSeconds(10);

  private final CatalogTerm term;
  private final Nodes nodes;

  Upgrades(CatalogTerm term, Nodes nodes) {
    this.term = term;
    this.nodes = nodes;
  }

  UpgradeStatus status() {
    Level level = logged();
    Map<NodeId, Optional<Build>> builds = tell(level);
    int newest = newest(builds, level);
    State state;
    if (level.bound() > level.used()) {
      state = State.FINISHING;
    } else if (newest == level.used()) {
      state = State.FINISHED;
    } else {
      state = lacking(builds, newest).isEmpty() ? State.READY : State.MIXED;
    }
    return new UpgradeStatus(
        state,
        level.used(),
        builds.entrySet().stream()
            .map(node -> describe(node.getKey().name(), node.getValue()))
            .toList());
  }

  UpgradeStatus finish(Caller caller) {
    Map<NodeId, Optional<Build>> builds = tell(logged());
    int newest = newest(builds, logged());
    caller.once(
        term,
        draft -> {
          List<NodeId> lacking = lacking(builds, newest);
          if (!lacking.isEmpty()) {
            throw Guards.refused(
                "every node must run a release that knows version %d, and these do not, do not answer, or cannot write to their folders: %s"
                    .formatted(newest, lacking));
          }
          if (bind(draft, newest)) {
            draft.audit(caller.name(), "upgrade.finish", "cluster", "version " + newest);
          }
          return newest;
        });
    advance();
    return status();
  }

  /**
   * Logs the version that no node need be waited for. A new cluster has no earlier release to go
   * back to, and any node that has spoken to this build has bound the oldest version that it knows.
   */
  void open(Draft draft) {
    boolean isNew = draft.state().users().isEmpty();
    Level logged = draft.state().machines().versions();
    Level least =
        logged.max(Level.of(isNew ? Release.VERSIONS.newest() : Release.VERSIONS.oldest()));
    if (!least.equals(logged)) {
      draft.add(new Edit.RaiseVersion(least));
    }
  }

  /** Keeps the nodes up to date until the term ends. */
  void run() {
    while (term.isActive()) {
      Level level = logged();
      Set<NodeId> behind =
          level.bound() > Release.VERSIONS.oldest() ? behind(advance(), level) : Set.of();
      for (long tries = REMINDER.dividedBy(RETRY); tries > 0 && stays(level); tries--) {
        behind = behind(nodes.askSome(behind::contains, new VersionRequests.Raise(level)), level);
        if (behind.isEmpty() && level.bound() > level.used()) {
          break;
        }
      }
    }
  }

  /** Waits until the next try, and returns whether the level is still the one that is logged. */
  private boolean stays(Level level) {
    term.awaitUntil(state -> !state.machines().versions().equals(level), RETRY);
    return term.isActive() && logged().equals(level);
  }

  private static Set<NodeId> behind(Map<NodeId, Optional<Build>> builds, Level level) {
    return Set.copyOf(
        Maps.filterValues(builds, build -> build.filter(its -> its.level().equals(level)).isEmpty())
            .keySet());
  }

  private static boolean bind(Draft draft, int version) {
    Level level = draft.state().machines().versions();
    boolean later = version > level.bound();
    if (later) {
      draft.add(new Edit.RaiseVersion(new Level(version, level.used())));
    }
    return later;
  }

  private Map<NodeId, Optional<Build>> advance() {
    Level level = logged();
    Map<NodeId, Optional<Build>> builds = tell(level);
    boolean allBound =
        builds.values().stream()
            .allMatch(
                build -> build.filter(its -> its.level().bound() >= level.bound()).isPresent());
    if (allBound && level.bound() > level.used()) {
      term.update(draft ->
          draft.add(
              new Edit.RaiseVersion(
                  draft.state().machines().versions().max(Level.of(level.bound())))));
    }
    return builds;
  }

  private Level logged() {
    return term.state().machines().versions();
  }

  private Map<NodeId, Optional<Build>> tell(Level level) {
    return nodes.askAll(new VersionRequests.Raise(level));
  }

  private static int newest(Map<NodeId, Optional<Build>> builds, Level level) {
    return builds.values().stream()
        .flatMap(Optional::stream)
        .mapToInt(Build::newest)
        .reduce(level.bound(), Math::max);
  }

  private static List<NodeId> lacking(Map<NodeId, Optional<Build>> builds, int version) {
    return List.copyOf(
        Maps.filterValues(builds, build -> build.filter(its -> its.newest() >= version).isEmpty())
            .keySet());
  }

  private static UpgradeStatus.Node describe(String id, Optional<Build> build) {
    return build
        .map(its -> new UpgradeStatus.Node(id, its.release(), its.level().used(), its.newest()))
        .orElseGet(() -> new UpgradeStatus.Node(id, null, null, null));
  }
}
