package io.anabranch.bench.workload;

import com.google.common.base.Preconditions;
import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A database that the benchmark reaches over JDBC, as any client would. */
public final class Database {
  private static final Pattern URL = Pattern.compile("postgresql://([^:]+):([^@]*)@([^/]+)/(.*)");

  private final String user;
  private final String password;
  private final List<String> jdbcUrls;
  private final AtomicInteger nextUrl = new AtomicInteger();

  /** Work on a connection. */
  public interface Work<T> {
    T run(Connection connection) throws SQLException, IOException;
  }

  /** Connections take the URLs in turn, so that gateways get equal shares. */
  public Database(List<String> jdbcUrls, String user, String password) {
    this.jdbcUrls = List.copyOf(jdbcUrls);
    this.user = user;
    this.password = password;
  }

  /**
   * Reads a postgresql:// URL. Gateways, if any are given, replace its host, and cover for each
   * other.
   */
  public static Database of(String url, List<String> gateways) {
    Matcher parts = URL.matcher(url);
    Preconditions.checkArgument(parts.matches(), "not a postgresql:// URL with credentials");
    List<String> hosts = new ArrayList<>(gateways.isEmpty() ? List.of(parts.group(3)) : gateways);
    hosts.replaceAll(Database::asInCertificates);
    Collections.shuffle(hosts);
    List<String> urls = new ArrayList<>();
    while (urls.size() < hosts.size()) {
      Collections.rotate(hosts, 1);
      urls.add("jdbc:postgresql://" + String.join(",", hosts) + "/" + parts.group(4));
    }
    return new Database(
        urls,
        URLDecoder.decode(parts.group(1), StandardCharsets.UTF_8),
        URLDecoder.decode(parts.group(2), StandardCharsets.UTF_8));
  }

  /** The driver compares an IPv6 address with a certificate's as text, with no zeros left out. */
  private static String asInCertificates(String hostAndPort) {
    int end = hostAndPort.indexOf(']');
    return hostAndPort.startsWith("[") && end > 0
        ? "["
            + InetAddress.ofLiteral(hostAndPort.substring(1, end)).getHostAddress()
            + hostAndPort.substring(end)
        : hostAndPort;
  }

  /** Returns a URL that checks the server's certificate against an authority, if it has TLS. */
  public static String trusting(String url, Optional<Path> authority) {
    return authority
        .filter(_ -> url.contains("?sslmode="))
        .map(file ->
            url + "&sslrootcert=" + URLEncoder.encode(file.toString(), StandardCharsets.UTF_8))
        .orElse(url);
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        jdbcUrls.get(Math.floorMod(nextUrl.getAndIncrement(), jdbcUrls.size())), user, password);
  }

  /**
   * Runs work on a connection of its own. A failure ends the benchmark with the database's message.
   */
  public <T> T call(Work<T> work) {
    try (Connection connection = connect()) {
      return work.run(connection);
    } catch (SQLException | IOException e) {
      throw failure(e);
    }
  }

  public static ApiException failure(Exception cause) {
    ApiException failure =
        new ApiException(Problem.Kind.FAILED, String.valueOf(cause.getMessage()));
    failure.initCause(cause);
    return failure;
  }

  public void execute(String... statements) {
    execute(List.of(statements));
  }

  public void execute(List<String> statements) {
    call(connection -> {
      try (Statement statement = connection.createStatement()) {
        for (String sql : statements) {
          statement.execute(sql);
        }
      }
      return true;
    });
  }

  /** Returns the first value of a query's first row. */
  public long number(String query) {
    return call(connection -> number(connection, query));
  }

  public static long number(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      result.next();
      return result.getLong(1);
    }
  }

  /** Returns whether a failed statement may have committed all the same. */
  static boolean isOutcomeUnknown(SQLException failure) {
    String state = Objects.requireNonNullElse(failure.getSQLState(), "08");
    return state.startsWith("08")
        || state.startsWith("57P")
        || state.equals(SqlState.STATEMENT_COMPLETION_UNKNOWN.code());
  }
}
