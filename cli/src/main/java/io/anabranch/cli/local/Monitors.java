package io.anabranch.cli.local;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.anabranch.api.ApiException;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Secrets;
import io.anabranch.net.tls.Credentials;
import io.anabranch.node.ClusterCredentials;
import io.anabranch.node.Holdings;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Asks each node of a cluster file for its state, which works while the catalog is down. */
public final class Monitors {
  static final String NOT_RUNNING = "not running";
  static final String NOT_ANSWERING = "not answering";
  private static final int TIMEOUT_MILLIS = 1500;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ClusterConfig config;
  private volatile Holdings holdings;
  private final String token;
  private final @Nullable SSLContext tls;

  public Monitors(ClusterConfig config) {
    this.config = config;
    holdings = Holdings.founding(config);
    try {
      token = Secrets.read(config.credentials().resolve(ClusterCredentials.MONITOR_TOKEN));
      tls =
          config.nodes().stream().anyMatch(NodeConfig::needsTls)
              ? Credentials.trusting(config.credentials().resolve(Credentials.AUTHORITY_FILE))
              : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ClusterStatus status() {
    List<ClusterStatus.Node> states = status(config.nodes());
    if (states.stream().anyMatch(Monitors::isAbsent)) {
      learnHoldings(states);
    }
    return new ClusterStatus(
        Streams.zip(
                config.nodes().stream(),
                states.stream(),
                (node, state) ->
                    isAbsent(state)
                        ? absent(node, state.pid(), Objects.requireNonNull(state.problem()))
                        : state)
            .toList());
  }

  /**
   * Returns the nodes that the file no longer has, and that still hold replicas. None can be asked.
   */
  public Set<String> unlistedHolders(List<ClusterStatus.Node> states) {
    learnHoldings(states);
    Set<String> listed = config.nodes().stream().map(NodeConfig::id).collect(Collectors.toSet());
    return Sets.difference(holdings.shards().keySet(), listed);
  }

  private static boolean isAbsent(ClusterStatus.Node node) {
    return NOT_RUNNING.equals(node.problem()) || NOT_ANSWERING.equals(node.problem());
  }

  /** Replicas may have moved from where the cluster file puts them. */
  private void learnHoldings(List<ClusterStatus.Node> states) {
    for (ClusterStatus.Node state : states) {
      try {
        if (state.up()) {
          holdings = ask(config.node(state.id()), "/layout", Holdings.class);
          return;
        }
      } catch (IOException _) {
        // The next node knows it too.
      }
    }
  }

  public ClusterStatus.Node status(NodeConfig node) {
    try {
      ClusterStatus.Node answer = ask(node);
      return isOfACopy(node, answer)
          ? absent(
              node, 0, NOT_RUNNING + ", and the node of " + answer.dataDir() + " has its ports")
          : answer;
    } catch (IOException e) {
      long pid = new NodeProcess(config, node).find().map(ProcessHandle::pid).orElse(0L);
      return absent(
          node, pid, pid == 0 && NodeConfig.isLoopback(node.host()) ? NOT_RUNNING : NOT_ANSWERING);
    }
  }

  /**
   * Throws if another copy of this folder runs in place of one of the nodes. A copy has the same
   * ports and credentials, so it would take every command that is meant for this one.
   */
  public static void requireNoCopyRuns(ClusterConfig config, List<NodeConfig> nodes) {
    for (NodeConfig node : nodes) {
      if (hasLocalData(node) && new NodeProcess(config, node).find().isEmpty()) {
        new Monitors(config).requireNoCopyAnswers(node);
      }
    }
  }

  private void requireNoCopyAnswers(NodeConfig node) {
    try {
      ClusterStatus.Node answer = ask(node);
      if (isOfACopy(node, answer)) {
        throw new ApiException(
            Problem.Kind.FAILED,
            "another copy of this cluster is running on its ports: %s there uses %s, not %s. Stop that one first."
                .formatted(node.id(), answer.dataDir(), node.dataDir()));
      }
    } catch (IOException e) {
      // Nothing answers there that takes this folder's credentials.
    }
  }

  private static boolean isOfACopy(NodeConfig node, ClusterStatus.Node answer) throws IOException {
    Path theirs = Path.of(answer.dataDir());
    // A folder that is gone has been moved, and may well be this one.
    return hasLocalData(node) && Files.exists(theirs) && !Files.isSameFile(theirs, node.dataDir());
  }

  private static boolean hasLocalData(NodeConfig node) {
    return NodeConfig.isLoopback(node.host()) && Files.exists(node.dataDir());
  }

  private ClusterStatus.Node absent(NodeConfig node, long pid, String problem) {
    List<Integer> shards =
        node.role() == ClusterStatus.NodeRole.CATALOG ? List.of(0) : holdings.on(node.id());
    return new ClusterStatus.Node(
        node.id(),
        node.cluster(),
        node.role(),
        pid,
        node.dataDir().toString(),
        false,
        false,
        shards.stream().map(shard -> new ClusterStatus.Replica(shard, false, false)).toList(),
        problem,
        null);
  }

  /** Waits until the condition holds for all the nodes at once, and returns their states. */
  public List<ClusterStatus.Node> await(
      List<NodeConfig> nodes, Predicate<ClusterStatus.Node> condition, Duration patience)
      throws IOException {
    return awaitNone(
        nodes, states -> states.stream().filter(condition.negate()).toList(), patience);
  }

  /**
   * Waits until the function picks none of the nodes, and returns their states. The patience starts
   * again at each node's first answer, since at an upgrade a node replays a copy of its log before
   * that, and the log itself after.
   */
  public List<ClusterStatus.Node> awaitNone(
      List<NodeConfig> nodes, UnaryOperator<List<ClusterStatus.Node>> awaited, Duration patience)
      throws IOException {
    long deadline = System.nanoTime() + patience.toNanos();
    Set<String> answered = new HashSet<>();
    while (true) {
      List<ClusterStatus.Node> states = status(nodes);
      for (ClusterStatus.Node node : states) {
        if (node.pid() != 0 && !NOT_ANSWERING.equals(node.problem()) && answered.add(node.id())) {
          deadline = System.nanoTime() + patience.toNanos();
        }
      }
      List<ClusterStatus.Node> late = awaited.apply(states);
      if (late.isEmpty()) {
        return states;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(
            "still waiting after "
                + patience.toSeconds()
                + " s for:"
                + late.stream()
                    .map(node -> "\n  " + node.id() + ": " + node.describe())
                    .collect(Collectors.joining()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private List<ClusterStatus.Node> status(List<NodeConfig> nodes) {
    return nodes.stream()
        .map(node -> CompletableFuture.supplyAsync(() -> status(node), Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private ClusterStatus.Node ask(NodeConfig node) throws IOException {
    ClusterStatus.Node answer = ask(node, "/status", ClusterStatus.Node.class);
    if (!node.id().equals(answer.id())) {
      throw new IOException("another program answers at " + node.monitorUrl());
    }
    return answer;
  }

  private <T> T ask(NodeConfig node, String path, Class<T> answer) throws IOException {
    var http =
        (HttpURLConnection) node.monitorUrl().resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    if (tls != null && http instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(tls.getSocketFactory());
    }
    http.setConnectTimeout(TIMEOUT_MILLIS);
    http.setReadTimeout(TIMEOUT_MILLIS);
    http.setInstanceFollowRedirects(false);
    http.setRequestProperty("Authorization", "Bearer " + token);
    try (InputStream in = http.getInputStream()) {
      return Json.readAnswer(answer, new String(in.readAllBytes(), StandardCharsets.UTF_8));
    }
  }
}
