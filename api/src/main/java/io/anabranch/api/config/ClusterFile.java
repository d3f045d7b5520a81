package io.anabranch.api.config;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.base.CharMatcher;
import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A cluster file as it is written, in TOML. Whatever is left out is null. */
public record ClusterFile(
    @Nullable Integer version,
    @Nullable Integer shards,
    @Nullable Integer replicas,
    @Nullable Size logRetention,
    @Nullable DefaultPlacement placement,
    @Nullable Integer rebuildAfterSeconds,
    @Nullable String dataDir,
    @Nullable List<Node> node) {
  public static final int VERSION = 1;
  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is('\uFEFF');
  public static final Size DEFAULT_LOG_RETENTION = Size.megabytes(4096);
  private static final int DEFAULT_REBUILD_AFTER_SECONDS = 600;
  private static final int DEFAULT_PORT = 7410;
  private static final int DEFAULT_SQL_PORT = 5432;
  private static final int DEFAULT_API_PORT = 7402;
  private static final Size DEFAULT_MEMORY = Size.megabytes(3072);

  private static final TomlMapper MAPPER =
      TomlMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .build();

  /** One {@code [[node]]} table; see {@link NodeConfig}. */
  public record Node(
      @Nullable String id,
      @Nullable Cluster cluster,
      @Nullable NodeRole role,
      @Nullable String zone,
      @Nullable String host,
      @Nullable String bind,
      @Nullable Integer port,
      @Nullable Integer clientPort,
      @Nullable Integer monitorPort,
      @Nullable String dataDir,
      @Nullable Size memory,
      @Nullable Integer generation,
      @Nullable List<String> aliases) {
    private NodeConfig resolve(Path file, String dataRoot) {
      String name = required(id, "every node needs an id");
      NodeRole job = required(role, name + " needs a role: shard, gateway or catalog");
      String address = required(host, name + " needs a host");
      int peerPort = requireNonNullElse(port, DEFAULT_PORT);
      int usualClientPort =
          switch (job) {
            case SHARD -> 0;
            case GATEWAY -> DEFAULT_SQL_PORT;
            case CATALOG -> DEFAULT_API_PORT;
          };
      return new NodeConfig(
          name,
          job == NodeRole.CATALOG
              ? requireNonNullElse(cluster, Cluster.CONTROL)
              : required(cluster, name + " needs a cluster: production or branch"),
          job,
          requireNonNullElse(zone, address),
          address,
          requireNonNullElse(bind, address),
          peerPort,
          requireNonNullElse(clientPort, usualClientPort),
          requireNonNullElse(monitorPort, peerPort + 1),
          (dataDir == null
                  ? file.resolveSibling(dataRoot).resolve(name)
                  : file.resolveSibling(dataDir))
              .normalize(),
          requireNonNullElse(memory, DEFAULT_MEMORY),
          requireNonNullElse(generation, 1),
          requireNonNullElse(aliases, List.of()));
    }

    private Node replaced(String newHost, @Nullable Integer newPort, int leastGeneration) {
      return new Node(
          id,
          cluster,
          role,
          requireNonNullElse(zone, host),
          newHost,
          Objects.equals(bind, host) ? null : bind,
          newPort == null ? port : newPort,
          clientPort,
          monitorPort,
          dataDir,
          memory,
          Math.max(requireNonNullElse(generation, 1) + 1, leastGeneration),
          aliases);
    }
  }

  /** Does the slow part of the first read ahead of it. */
  public static void warmUp() {
    MAPPER.readerFor(ClusterFile.class);
  }

  public static ClusterFile read(Path file) {
    return parse(text(file), file);
  }

  public static String text(Path file) {
    try {
      return Files.readString(file);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + " does not exist");
    } catch (IOException e) {
      throw new ConfigException("cannot read " + file + ": " + e);
    }
  }

  /** The path only names the file in an error. */
  public static ClusterFile parse(String text, Path file) {
    try {
      return MAPPER.readValue(BYTE_ORDER_MARK.trimLeadingFrom(text), ClusterFile.class);
    } catch (JsonProcessingException e) {
      throw new ConfigException(file + ": " + explain(e));
    }
  }

  /** Fills in the defaults and checks the result. Relative paths start at the file's folder. */
  public ClusterConfig resolve(Path path) {
    Path file = path.toAbsolutePath().normalize();
    if (version == null || version != VERSION) {
      throw new ConfigException(file + " must start with: version = " + VERSION);
    }
    var complete = new ArrayList<NodeConfig>();
    var omissions = new ArrayList<String>();
    for (Node entry : nodes()) {
      try {
        complete.add(entry.resolve(file, requireNonNullElse(dataDir, "data")));
      } catch (ConfigException e) {
        omissions.add(String.valueOf(e.getMessage()));
      }
    }
    if (shards == null) {
      omissions.add("the number of shards is missing");
    }
    var config =
        new ClusterConfig(
            file,
            requireNonNullElse(shards, 1),
            requireNonNullElse(replicas, 3),
            requireNonNullElse(logRetention, DEFAULT_LOG_RETENTION),
            requireNonNullElse(placement, DefaultPlacement.SHARDED),
            Duration.ofSeconds(
                requireNonNullElse(rebuildAfterSeconds, DEFAULT_REBUILD_AFTER_SECONDS)),
            List.copyOf(complete));
    ConfigRules.check(config, omissions);
    return config;
  }

  /** Returns the file with a later generation of a node at a new address, in the same zone. */
  public ClusterFile replacing(
      String id, String host, @Nullable Integer port, int leastGeneration) {
    return new ClusterFile(
        version,
        shards,
        replicas,
        logRetention,
        placement,
        rebuildAfterSeconds,
        dataDir,
        nodes().stream()
            .map(entry -> id.equals(entry.id) ? entry.replaced(host, port, leastGeneration) : entry)
            .toList());
  }

  public ClusterFile withSettings(Size retention, DefaultPlacement newTables) {
    return new ClusterFile(
        version, shards, replicas, retention, newTables, rebuildAfterSeconds, dataDir, node);
  }

  /** Writes one table for each node, where the library would put them all on one line. */
  public String toToml() throws JsonProcessingException {
    var text =
        new StringBuilder(
            MAPPER.writeValueAsString(
                new ClusterFile(
                    version,
                    shards,
                    replicas,
                    logRetention,
                    placement,
                    rebuildAfterSeconds,
                    dataDir,
                    null)));
    for (Node entry : nodes()) {
      text.append("\n[[node]]\n").append(MAPPER.writeValueAsString(entry));
    }
    return text.toString();
  }

  private List<Node> nodes() {
    return requireNonNullElse(node, List.of());
  }

  private static <T> T required(@Nullable T value, String problem) {
    if (value == null) {
      throw new ConfigException(problem);
    }
    return value;
  }

  private static String explain(JsonProcessingException failure) {
    if (!(failure instanceof JsonMappingException mapping)) {
      String line =
          failure.getLocation() == null ? "" : "line " + failure.getLocation().getLineNr() + ": ";
      return line + failure.getOriginalMessage();
    }
    String place =
        mapping.getPath().stream()
            .map(step ->
                step.getFieldName() != null ? step.getFieldName() : "#" + (step.getIndex() + 1))
            .collect(Collectors.joining(" "));
    if (failure instanceof UnrecognizedPropertyException unknown) {
      return place
          + " is not a setting; these are: "
          + new TreeSet<>(unknown.getKnownPropertyIds());
    }
    return place
        + ": "
        + (failure.getCause() instanceof ConfigException cause
            ? cause.getMessage()
            : failure.getOriginalMessage().replaceAll("`[\\w.$<>]+`", "this setting"));
  }
}
