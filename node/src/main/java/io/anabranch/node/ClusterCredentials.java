package io.anabranch.node;

import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ClusterFile;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Secrets;
import io.anabranch.net.NodeId;
import io.anabranch.net.Peer;
import io.anabranch.net.tls.Authority;
import io.anabranch.net.tls.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the credentials of a cluster file. A node's folder holds only what that node may know. */
public final class ClusterCredentials {
  /** The first administrator's token, which only the operator and the catalog hold. */
  public static final String ADMIN_TOKEN = "admin.token";

  /** Reads the metrics and the state of any node, and nothing else. */
  public static final String MONITOR_TOKEN = "monitor.token";

  private static final int TOKEN_BYTES = 32;

  /** Generations count the seconds from here. */
  private static final Instant FIRST_SECOND = Instant.parse("2026-01-01T00:00:00Z");

  /** Leaves room to count on after a clock that is decades ahead. */
  private static final int LAST_BY_CLOCK = 2_000_000_000;

  private ClusterCredentials() {}

  /** Creates what is missing and keeps the rest. Returns the nodes that got new credentials. */
  public static List<NodeConfig> generate(ClusterConfig config) throws IOException {
    var issued = new ArrayList<NodeConfig>();
    for (NodeConfig node : config.nodes()) {
      if (issuedGeneration(config, node) > node.generation()) {
        throw new ConfigException(
            node.id()
                + " has been replaced since "
                + config.file()
                + " was written; use the latest cluster file");
      }
      if (!Authority.issuedIn(config.credentials(node)).equals(Optional.of(identityOf(node)))) {
        issue(config, node);
        issued.add(node);
      }
    }
    return issued;
  }

  /**
   * Certifies a new machine for a node, and returns the cluster file that names it. Its generation
   * is later than any issued here, even if the file is old, or two machines would hold one place.
   * It also follows the clock, which is all that a copy of this folder shares with it.
   */
  public static ClusterFile replace(
      Path file, String id, String host, @Nullable Integer port, Instant now) throws IOException {
    ClusterFile given = ClusterFile.read(file);
    int byClock = Math.clamp(Duration.between(FIRST_SECOND, now).toSeconds(), 0, LAST_BY_CLOCK);
    ClusterConfig planned = given.replacing(id, host, port, byClock).resolve(file);
    ClusterFile changed =
        given.replacing(
            id, host, port, Math.max(byClock, issuedGeneration(planned, planned.node(id)) + 1));
    ClusterConfig config = changed.resolve(file);
    if (!Files.exists(config.credentials().resolve(Authority.KEY_FILE))) {
      throw new ConfigException(
          "run this where the cluster's " + Authority.KEY_FILE + " is, in " + config.credentials());
    }
    issue(config, config.node(id));
    return changed;
  }

  private static int issuedGeneration(ClusterConfig config, NodeConfig node) throws IOException {
    return Authority.issuedIn(config.credentials(node)).map(Identity::generation).orElse(0);
  }

  public static void issue(ClusterConfig config, NodeConfig node) throws IOException {
    Authority authority = Authority.open(config.credentials());
    Path folder = config.credentials(node);
    DurableFiles.createFolder(folder);
    Secrets.write(
        folder.resolve(MONITOR_TOKEN), token(config.credentials().resolve(MONITOR_TOKEN)));
    if (node.role() == NodeRole.CATALOG) {
      Secrets.write(folder.resolve(ADMIN_TOKEN), token(config.credentials().resolve(ADMIN_TOKEN)));
    }
    authority.issue(
        identityOf(node),
        Stream.concat(Stream.of(node.host()), node.aliases().stream()).toList(),
        folder);
  }

  static Identity identityOf(NodeConfig node) {
    return new Identity(new Peer(new NodeId(node.id()), Placement.kindOf(node)), node.generation());
  }

  private static String token(Path file) throws IOException {
    if (!Files.exists(file)) {
      var bytes = new byte[TOKEN_BYTES];
      new SecureRandom().nextBytes(bytes);
      Secrets.write(file, Base64.getUrlEncoder().withoutPadding().encodeToString(bytes) + "\n");
    }
    return Secrets.read(file);
  }
}
