package io.anabranch.bench;

import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import io.anabranch.bench.workload.Charge;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.Mix;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that every benchmark command shares. Machines of one run must be given the same. */
final class Settings {
  @Option(
      names = "--rows",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description = "Rows in the large table (default: 10000000).")
  long rows = 10_000_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description =
          "Writes a second, over all slices, with a quarter as many reads (default: 1000).")
  int rate = 1000;

  @Option(
      names = "--connections",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description = "This machine's connections for writes (default: 64).")
  int connections = 64;

  @Option(
      names = "--threads",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description =
          "This machine's threads for loading and checking (default: its cores, from 2 to 12).")
  int threads = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 12);

  @Option(
      names = "--skew",
      paramLabel = "S",
      scope = ScopeType.INHERIT,
      description = "The Zipf exponent of the keys (default: 0.9).")
  double skew = 0.9;

  @Option(
      names = "--cross-shard",
      paramLabel = "SHARE",
      scope = ScopeType.INHERIT,
      description =
          "The share of writes, from 0 to 1, that are transactions on two accounts (default: 0).")
  double crossShard;

  @Option(
      names = "--hot-shard",
      paramLabel = "FACTOR",
      scope = ScopeType.INHERIT,
      description = "Give shard 0 this many times the writes that it would get (default: 1).")
  double hotShard = 1;

  @Option(
      names = "--app-reads",
      scope = ScopeType.INHERIT,
      description = "Seven reads for each write: three by key, two short ranges and two joins.")
  boolean appReads;

  @Option(
      names = "--side-tables",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description =
          "Small tables, which take 5%% of the writes and are each rewritten by a branch (default: 0).")
  int sideTables;

  @Option(
      names = "--crowded",
      scope = ScopeType.INHERIT,
      description =
          "Add tables of four times the rows, and a small one. The branch phase waits only for the large table.")
  boolean crowded;

  @Option(
      names = "--branches",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description = "Branches kept live through the merge, the cycle's included (default: 1).")
  int branches = 1;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      scope = ScopeType.INHERIT,
      description = "How long the load runs before anything is measured (default: 30).")
  int warmUpSeconds = 30;

  @Option(
      names = "--idle",
      paramLabel = "SECONDS",
      scope = ScopeType.INHERIT,
      description = "How long the usual latency is measured (default: 15).")
  int idleSeconds = 15;

  @Option(
      names = "--settle",
      paramLabel = "SECONDS",
      scope = ScopeType.INHERIT,
      description = "The longest wait for the clusters to settle after the merge (default: 600).")
  int settleSeconds = 600;

  @Option(
      names = "--slice",
      paramLabel = "K",
      scope = ScopeType.INHERIT,
      description = "This machine's slice of the accounts, from 0 (default: 0).")
  int slice;

  @Option(
      names = "--slices",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description = "How many machines share the load (default: 1).")
  int slices = 1;

  @Option(
      names = "--gateways",
      paramLabel = "HOST:PORT",
      split = ",",
      scope = ScopeType.INHERIT,
      description =
          "Production gateways to spread connections over (default: the one that the catalog names).")
  List<String> gateways = new ArrayList<>();

  @Option(
      names = "--backlog",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description =
          "The transactions that peers and wide have a replica catch up on (default: 500000).")
  int backlog = 500_000;

  @Option(
      names = "--reuse",
      scope = ScopeType.INHERIT,
      description =
          "Work on the rows that an earlier run loaded and wrote, and undo its schema change.")
  boolean reuse;

  @Option(
      names = "--out",
      paramLabel = "FOLDER",
      scope = ScopeType.INHERIT,
      description = "Where logs, results and plots go (default: bench-results).")
  Path out = Path.of("bench-results");

  @Option(
      names = "--part",
      paramLabel = "NAME",
      scope = ScopeType.INHERIT,
      description = "Names the cycle's files, so that one run can hold several (default: cycle).")
  String part = "cycle";

  Dataset dataset() {
    require(part.matches("[a-z0-9-]{1,20}"), "--part takes at most 20 letters, digits and dashes");
    require(slice >= 0 && slice < slices, "--slice must be from 0 to one less than --slices");
    require(
        rows / slices >= Charge.PER_ACCOUNT
            && rows / slices < Integer.MAX_VALUE - Charge.PER_ACCOUNT,
        "--rows must be from 100 to 2 billion for each slice");
    require(
        sideTables >= 0 && threads > 0 && branches > 0,
        "--threads and --branches must be positive, and --side-tables not negative");
    require(
        rate >= slices && connections > 0 && skew > 0 && hotShard >= 1,
        "--rate, --connections and --skew must be positive, and --hot-shard at least 1");
    require(crossShard >= 0 && crossShard <= 1, "--cross-shard must be from 0 to 1");
    require(
        warmUpSeconds >= 0 && settleSeconds >= 0 && idleSeconds > 0,
        "--idle must be positive, and --warm-up and --settle not negative");
    return new Dataset(
        rows, crowded ? Math.max(1, sideTables) : sideTables, crowded, slice, slices);
  }

  /**
   * Returns the settings for a part of the cores: its share of the rows, and a folder of its own.
   */
  Settings forCores(int cores, int outOf) {
    Settings share = new Settings();
    share.rows = rows * cores / outOf;
    share.backlog = (int) ((long) backlog * cores / outOf);
    share.out = out.resolve(cores + "-cores");
    share.rate = rate;
    share.connections = connections;
    share.threads = threads;
    share.skew = skew;
    share.crossShard = crossShard;
    share.hotShard = hotShard;
    share.sideTables = sideTables;
    share.crowded = crowded;
    share.appReads = appReads;
    share.branches = branches;
    share.warmUpSeconds = warmUpSeconds;
    share.idleSeconds = idleSeconds;
    share.settleSeconds = settleSeconds;
    return share;
  }

  Mix mix(int shards) {
    return new Mix(
        (double) rate / slices, connections, skew, crossShard, hotShard, shards, appReads);
  }

  Duration warmUp() {
    return Duration.ofSeconds(warmUpSeconds);
  }

  Duration idle() {
    return Duration.ofSeconds(idleSeconds);
  }

  Duration longestSettling() {
    return Duration.ofSeconds(settleSeconds);
  }

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new ApiException(Problem.Kind.BAD_REQUEST, message);
    }
  }
}
