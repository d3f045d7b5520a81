package io.anabranch.checker.faults;

import com.google.common.base.Preconditions;
import com.google.common.collect.Streams;
import io.anabranch.checker.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * One of a run's clusters, and its share of the faults.
 *
 * @param kinds of all the run's clusters
 */
public record Lane(List<Kind> kinds, int number, long seed) {
  private static final int PEAK_RATE = 750;
  private static final int LONGEST_CALM_MILLIS = 2000;
  private static final String PROMISED =
      "(kill|pause|isolate|power loss on) production leader|restart production leader.*";
  private static final String ABRUPT =
      "(kill|pause|isolate|power loss on) ((production|branch|control) leader|production gateway|everything)"
          + "|(empty disk on|restart) (production|branch) leader|log trimmed while the branch cluster is down"
          + "|crash at (catalog.)?switch.(armed|decided) in .*";
  private static final String EMPTIED = "empty disk on (production|branch) leader";
  private static final String IN_A_COPY =
      ".* at (build|seed|transfer|store).*|(empty disk on|replace) (production|branch) .*";

  /** What sets a cluster apart. */
  public enum Kind {
    PLAIN,
    /** Every connection is encrypted. */
    TLS,
    /** It takes the peak rate of writes, and every other fault is one whose cost is promised. */
    PEAK,
    /** Its builds and seeds take seconds, and all faults land inside them. */
    LARGE,
    /** It has large commits, DDL with rows, sums and resets. Half its faults land in the first. */
    BULK,
    /** Its faults strike while one replica has a build or a seed that another lacks. */
    UNEVEN,
    /**
     * Merges overlap, pause and are reverted, beside a hot row and on two gateways. Many faults
     * strike two nodes.
     */
    EVERYDAY,
    /**
     * Rewrites and changes of an enum are merged and reverted, beside commits larger than the log's
     * retention. Half its faults land in a revert, and others are rolling restarts.
     */
    REVERTS,
    /** Like {@link #LARGE}, on nodes that have a worker. Its faults strike a seed's tables. */
    SEEDS;

    Workload.Load load() {
      return new Workload.Load(
          this == PEAK ? PEAK_RATE : 0,
          switch (this) {
            case PLAIN, TLS, PEAK, UNEVEN -> Workload.Extra.NONE;
            case LARGE, SEEDS -> Workload.Extra.IDLE_ROWS;
            case BULK -> Workload.Extra.BULK;
            case EVERYDAY -> Workload.Extra.EVERYDAY;
            case REVERTS -> Workload.Extra.REVERTS;
          });
    }

    /** Only the optimizing compiler has the processor's instructions for encryption. */
    boolean needsFastCode() {
      return this == TLS || this == PEAK;
    }

    boolean isLarge() {
      return this == LARGE || this == SEEDS;
    }

    /** A shard node of under 1GB has no worker. */
    String memory() {
      return this == SEEDS ? "1GB" : "768MB";
    }

    private boolean isOrdinary() {
      return this == PLAIN || this == TLS;
    }
  }

  /** Returns this lane's faults, among those whose whole name matches {@code only}. */
  public List<Scenario> deal(String only, int count) {
    List<Scenario> all = Scenarios.matching(only);
    Stream<Scenario> endless =
        switch (kind()) {
          case PLAIN, TLS -> deal(all);
          case PEAK -> alternate(Scenario.matching(all, PROMISED), all);
          case BULK ->
              alternate(
                  Scenario.matching(LargeCommits.all(), only), Scenario.matching(all, ABRUPT));
          case EVERYDAY ->
              alternate(Scenario.matching(Together.all(), only), Scenario.matching(all, ABRUPT));
          case REVERTS ->
              alternate(
                  Scenario.matching(Reverts.all(), only),
                  Scenario.matching(besideReverts(all), only));
          case SEEDS -> endless(Scenario.matching(ArrivingTables.all(shards()), only), ownSeed());
          case UNEVEN -> endless(Scenario.matching(UnevenReplicas.all(), only), ownSeed());
          case LARGE ->
              alternate(
                  Scenario.matching(LongCopies.all(), only), Scenario.matching(all, IN_A_COPY));
        };
    List<Scenario> share = endless.limit(count).toList();
    Preconditions.checkArgument(!share.isEmpty(), "no fault matches %s", only);
    return share;
  }

  /** Gives each fault its choices, which depend only on the seed and its place in the lane. */
  public List<Turn> turns(List<Scenario> scenarios) {
    var random = new SplittableRandom(ownSeed());
    return scenarios.stream()
        .map(scenario -> new Turn(scenario, random.nextInt(LONGEST_CALM_MILLIS), random.split()))
        .toList();
  }

  Kind kind() {
    return kinds.get(number);
  }

  int shards() {
    return switch (kind()) {
      case PLAIN, TLS, BULK, EVERYDAY, REVERTS -> 2 + number % 3;
      case UNEVEN -> 1 + number % 3;
      case PEAK -> 2;
      case LARGE -> 1;
      case SEEDS -> 1 + number % 2;
    };
  }

  long ownSeed() {
    return seed * 1000 + number;
  }

  private static List<Scenario> besideReverts(List<Scenario> all) {
    return Stream.of(RollingRestarts.all(), LargeCommits.all(), Scenario.matching(all, EMPTIED))
        .flatMap(List::stream)
        .toList();
  }

  /**
   * The ordinary lanes go through one deck together, so that no fault repeats before all have come.
   */
  private Stream<Scenario> deal(List<Scenario> deck) {
    int players = (int) kinds.stream().filter(Kind::isOrdinary).count();
    int seat = (int) kinds.stream().limit(number).filter(Kind::isOrdinary).count();
    return endless(deck, seed).gather(Gatherers.windowFixed(players)).map(round -> round.get(seat));
  }

  private Stream<Scenario> alternate(List<Scenario> first, List<Scenario> second) {
    return Streams.zip(
            endless(first.isEmpty() ? second : first, ownSeed()),
            endless(second.isEmpty() ? first : second, -ownSeed()),
            Stream::of)
        .flatMap(pair -> pair);
  }

  private static Stream<Scenario> endless(List<Scenario> deck, long seed) {
    var random = new SplittableRandom(seed);
    return Stream.generate(() -> new ArrayList<>(deck))
        .takeWhile(round -> !round.isEmpty())
        .flatMap(round -> {
          Collections.shuffle(round, random);
          return round.stream();
        });
  }
}
