package io.anabranch.checker.faults;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import io.anabranch.checker.workload.Cycles;
import io.anabranch.checker.workload.Cycles.Course;
import io.anabranch.checker.workload.OrderMerges;
import io.anabranch.checker.workload.Patience;
import io.anabranch.checker.workload.Tool;
import io.anabranch.checker.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;

/** What one fault acts on, and the record of whom it has struck and since when. */
public final class Stage {

  private final Cluster cluster;
  private final Workload workload;
  private final History history;
  private final SplittableRandom random;
  private final Set<Machine> struck = new LinkedHashSet<>();
  private long start = Long.MAX_VALUE;

  /** What is done to a node that stands frozen at a failpoint. */
  interface Harm {
    void to(Machine machine) throws IOException;
  }

  Stage(Cluster cluster, Workload workload, History history, SplittableRandom random) {
    this.history = history;
    this.cluster = cluster;
    this.workload = workload;
    this.random = random;
  }

  Cluster cluster() {
    return cluster;
  }

  Network network() {
    return cluster.network();
  }

  Tool tool() {
    return workload.tool();
  }

  SplittableRandom random() {
    return random;
  }

  Cycles cycles() {
    return workload.cycles();
  }

  OrderMerges orderMerges() {
    return workload.orderMerges();
  }

  void note(Event event) {
    history.add(event);
  }

  void begin() {
    start = Math.min(start, Span.now());
  }

  Machine strike(Role role) {
    return strike(cluster.find(role, random));
  }

  Machine strike(Machine machine) {
    begin();
    struck.add(machine);
    return machine;
  }

  List<Machine> strike(List<Machine> machines) {
    machines.forEach(this::strike);
    return machines;
  }

  /** Lets the fault last, sometimes for less than the product's timeouts and sometimes for more. */
  void linger() {
    Patience.sleep(random.nextInt(300, 6000));
  }

  /** Returns load beside the workload's, which counts as a fault in production. */
  ExtraLoad extraLoad() {
    strike(new Role(Side.PRODUCTION, Role.Part.GATEWAY));
    return new ExtraLoad(workload.url());
  }

  void trimLog() {
    extraLoad().write(3L * Cluster.RETENTION_BYTES * cluster.shards());
  }

  /**
   * Freezes the first thread on a side that reaches the failpoint, and harms its node meanwhile.
   */
  void aim(Aim aim, Harm harm) throws IOException {
    aim(aim, () -> {}, harm);
  }

  /** The same, for a failpoint that is reached only once {@code cause} has run. */
  void aim(Aim aim, Runnable cause, Harm harm) throws IOException {
    Path armed = cluster.failpoints(aim.side()).resolve(aim.point());
    Path reached = armed.resolveSibling(aim.point() + ".reached");
    long armedAt = Span.now();
    long unreachedAt = armedAt;
    int merges = cycles().merges();
    workload.cycles().favour(aim.course());
    Files.move(Files.writeString(armed.resolveSibling("arming"), "freeze"), armed);
    cause.run();
    for (long now = armedAt;
        Files.exists(armed) && !hasMissed(new Span(armedAt, now), cycles().merges() - merges);
        now = Span.now()) {
      unreachedAt = now;
      Patience.sleep(2);
    }
    workload.cycles().favour(Course.ANY);
    if (Files.deleteIfExists(armed)) {
      return;
    }
    start = Math.min(start, unreachedAt);
    try {
      harm.to(strike(Patience.get("the node at " + aim.point(), () -> holder(reached))));
    } finally {
      Files.delete(reached);
    }
  }

  /** Only the second merge is sure to end a cycle that began with the aim's course. */
  private boolean hasMissed(Span waited, int merges) {
    return waited.millis() >= (merges < 2 ? Patience.LIMIT : cluster.aimLimit()).toMillis();
  }

  /** Freezes every thread that reaches the failpoint while the script plays. */
  void holdAll(Aim aim, Scenario.Script script) throws IOException {
    Path armed = cluster.failpoints(aim.side()).resolve(aim.point());
    Path reached = Files.writeString(armed.resolveSibling(aim.point() + ".reached"), "freeze");
    // Renaming a file onto another link to it succeeds and changes nothing, so it stays armed.
    Files.createLink(armed, reached);
    try {
      script.play(this);
    } finally {
      Files.delete(armed);
      Files.delete(reached);
    }
  }

  /** Waits until a node passes the failpoint, and returns it. The fault begins there. */
  Optional<Machine> await(Aim aim) throws IOException {
    var passed = new ArrayList<Machine>();
    aim(aim, passed::add);
    return passed.stream().findFirst();
  }

  /** Returns the fault as it stands now, unless it missed. */
  Optional<Event.Fault> fault(String name) {
    return start == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(
            new Event.Fault(
                name,
                struck.toString(),
                Span.since(start),
                struck.stream().anyMatch(machine -> machine.side() == Side.PRODUCTION)));
  }

  private Optional<Machine> holder(Path reached) {
    try {
      String pid = Files.readString(reached);
      return cluster.all().stream().filter(machine -> pid.equals("" + machine.pid())).findFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
