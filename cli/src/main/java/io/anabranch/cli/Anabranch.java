package io.anabranch.cli;

import com.google.common.base.CharMatcher;
import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.Json;
import io.anabranch.api.Problem;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.CommandContext;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Secrets;
import io.anabranch.base.version.Release;
import io.anabranch.cli.local.Monitors;
import io.anabranch.net.tls.Credentials;
import io.anabranch.node.ClusterCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that every command takes, and the cluster that they name. */
@Command(
    name = "anabranch",
    description = "Branch a live, sharded database, change its schema, and merge it back.",
    version = "Anabranch " + Release.NAME,
    synopsisSubcommandLabel = "COMMAND",
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:done",
      "1:failed",
      "2:bad usage",
      "3:refused (conflict, misfit rows, not approved)",
      "4:a verification found a difference"
    })
final class Anabranch implements CommandContext {
  @Option(
      names = "--dir",
      scope = ScopeType.INHERIT,
      paramLabel = "DIR",
      order = 90,
      description =
          "The folder of the cluster file and its credentials. Default: ANABRANCH_DIR, or ./.anabranch.")
  private @Nullable Path dir;

  @Option(
      names = "--server",
      scope = ScopeType.INHERIT,
      paramLabel = "URL",
      order = 91,
      description =
          "A catalog node of any cluster, or several with commas between. Default: ANABRANCH_SERVER.")
  private @Nullable String server;

  @Option(
      names = "--token-file",
      scope = ScopeType.INHERIT,
      paramLabel = "FILE",
      order = 92,
      description = "Your token. Default: ANABRANCH_TOKEN, or the administrator's in DIR.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      scope = ScopeType.INHERIT,
      paramLabel = "FILE",
      order = 93,
      description = "The cluster's ca.pem. Default: ANABRANCH_CA_FILE, or the one in DIR.")
  private @Nullable Path caFile;

  @Option(
      names = "--json",
      scope = ScopeType.INHERIT,
      order = 94,
      description = "Print one JSON document.")
  private boolean json;

  @Option(
      names = {"-h", "--help"},
      scope = ScopeType.INHERIT,
      usageHelp = true,
      order = 95,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, order = 96, description = "Show the version.")
  boolean version;

  private final Map<String, String> variables;
  private @Nullable ClusterConfig config;

  Anabranch(Map<String, String> variables) {
    this.variables = variables;
  }

  @Override
  public boolean json() {
    return json;
  }

  @Override
  public Progress progress() {
    return new ProgressBar();
  }

  @Override
  public TemporaryCluster startTemporary(int shards, int replicas, int nodes) {
    return io.anabranch.cli.local.Temporary.start(shards, replicas, nodes, null);
  }

  @Override
  public ApiClient client() {
    if (!isRemote()) {
      Monitors.requireNoCopyRuns(config(), config().catalogNodes());
    }
    try {
      SSLContext tls = tls();
      if (tls != null) {
        // Or the first connection would load all of the system's authorities, and use none.
        HttpsURLConnection.setDefaultSSLSocketFactory(tls.getSocketFactory());
      }
      return new ApiClient(servers(), token(), tls);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Prints a result, as JSON or in words. */
  <T> void print(T result, java.util.function.Function<T, String> words) {
    String text = json ? Json.write(result) : words.apply(result);
    if (!text.isEmpty()) {
      System.out.println(text.stripTrailing());
    }
  }

  boolean isRemote() {
    return remote().isPresent();
  }

  /** Returns the cluster's folder, for a command that cannot work through a server. */
  Path folder() {
    if (server != null) {
      throw new ConfigException(
          "this command works on a cluster's folder: give --dir, not --server");
    }
    return anyFolder();
  }

  ClusterConfig config() {
    Path file = folder().resolve(ClusterConfig.FILE_NAME);
    if (!Files.exists(file)) {
      throw new ApiException(
          Problem.Kind.NOT_FOUND,
          "there is no cluster in "
              + folder()
              + ". Start one with 'anabranch up', or give --dir or --server.");
    }
    if (config == null) {
      config = ClusterConfig.read(file);
    }
    return config;
  }

  List<URI> servers() {
    return remote()
        .map(urls -> Stream.of(urls.split(",")).map(Anabranch::serverUrl).toList())
        .orElseGet(() -> config().catalogNodes().stream().map(NodeConfig::apiUrl).toList());
  }

  String token() throws IOException {
    String token = readToken();
    // The HTTP client would quote a token that does not fit a header in its own error.
    if (!CharMatcher.inRange('!', '~').matchesAllOf(token)) {
      throw new ConfigException("the token must be one word on one line, with nothing after it");
    }
    return token;
  }

  private String readToken() throws IOException {
    if (tokenFile != null) {
      return Secrets.read(tokenFile);
    }
    Optional<String> given = environment("ANABRANCH_TOKEN");
    if (given.isPresent()) {
      return given.get().strip();
    }
    // The folder's token must never go to a server that is not the folder's own.
    if (isRemote()
        && !(Files.exists(anyFolder().resolve(ClusterConfig.FILE_NAME))
            && ownServers().containsAll(servers()))) {
      throw new ConfigException(
          "--server needs a token: set ANABRANCH_TOKEN, or give --token-file");
    }
    return Secrets.read(anyFolder().resolve("credentials").resolve(ClusterCredentials.ADMIN_TOKEN));
  }

  private List<URI> ownServers() {
    return ClusterConfig.read(anyFolder().resolve(ClusterConfig.FILE_NAME)).catalogNodes().stream()
        .map(NodeConfig::apiUrl)
        .toList();
  }

  @Override
  public Optional<Path> authority() {
    Optional<Path> given =
        Optional.ofNullable(caFile).or(() -> environment("ANABRANCH_CA_FILE").map(Path::of));
    if (given.isPresent() || isRemote()) {
      return given;
    }
    return config().catalogNodes().stream().anyMatch(NodeConfig::needsTls)
        ? Optional.of(config().credentials().resolve(Credentials.AUTHORITY_FILE))
        : Optional.empty();
  }

  private @Nullable SSLContext tls() throws IOException {
    Optional<Path> authority = authority();
    return authority.isPresent() ? Credentials.trusting(authority.get()) : null;
  }

  private Path anyFolder() {
    return Optional.ofNullable(dir)
        .orElseGet(() -> Path.of(environment("ANABRANCH_DIR").orElse(".anabranch")))
        .toAbsolutePath()
        .normalize();
  }

  private Optional<String> remote() {
    return Optional.ofNullable(server)
        .or(() -> dir == null ? environment("ANABRANCH_SERVER") : Optional.empty());
  }

  private static URI serverUrl(String text) {
    if (!text.matches("https?://([A-Za-z0-9][A-Za-z0-9.-]*|\\[[0-9A-Fa-f:]+])(:\\d{1,5})?/?")) {
      throw new ConfigException(
          "'" + text + "' is not a server's URL, such as https://catalog-1:7402");
    }
    URI url = URI.create(text.replaceAll("/$", ""));
    if (url.getScheme().equals("http")
        && !NodeConfig.isLoopback(String.valueOf(url.getHost()).replaceAll("[\\[\\]]", ""))) {
      throw new ConfigException(text + " would send your token unencrypted; use https");
    }
    return url;
  }

  Map<String, String> variables() {
    return variables;
  }

  private Optional<String> environment(String name) {
    return Optional.ofNullable(variables.get(name)).filter(value -> !value.isBlank());
  }
}
