package io.anabranch.importer;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;

/** The PostgreSQL that is imported. Its password goes only to the driver, and into no text. */
public final class Source {
  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?"
              + "(?<host>[\\w.-]+|\\[[0-9A-Fa-f:.]+])(?::(?<port>\\d+))?(?:/(?<dbname>[^?@]*))?(?:\\?(?<query>.*))?");

  /** Values then have the text that production gives them, and a hidden row is an error. */
  private static final String SETTINGS =
      """
      SET TIME ZONE 'UTC'; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres; SET extra_float_digits = 3;
      SET bytea_output = hex; SET search_path = ''; SET row_security = off; SET statement_timeout = 0;
      SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET jit = off;
      SET standard_conforming_strings = on; SET quote_all_identifiers = off; SET synchronous_commit = local;
      SET default_transaction_read_only = off; SET default_transaction_isolation = 'read committed';
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('idle_session_timeout', 'transaction_timeout')
      """;

  /** A setting as libpq names it in a URL and in the environment, and as the driver does. */
  private record Setting(String parameter, String variable, PGProperty property) {}

  private static final List<Setting> KNOWN =
      List.of(
          new Setting("port", "PGPORT", PGProperty.PG_PORT),
          new Setting("dbname", "PGDATABASE", PGProperty.PG_DBNAME),
          new Setting("user", "PGUSER", PGProperty.USER),
          new Setting("password", "PGPASSWORD", PGProperty.PASSWORD),
          new Setting("options", "PGOPTIONS", PGProperty.OPTIONS),
          new Setting("application_name", "PGAPPNAME", PGProperty.APPLICATION_NAME),
          new Setting("connect_timeout", "PGCONNECT_TIMEOUT", PGProperty.CONNECT_TIMEOUT),
          new Setting("sslmode", "PGSSLMODE", PGProperty.SSL_MODE),
          new Setting("sslrootcert", "PGSSLROOTCERT", PGProperty.SSL_ROOT_CERT),
          new Setting("sslcert", "PGSSLCERT", PGProperty.SSL_CERT),
          new Setting("sslkey", "PGSSLKEY", PGProperty.SSL_KEY),
          new Setting("sslpassword", "", PGProperty.SSL_PASSWORD),
          new Setting("channel_binding", "PGCHANNELBINDING", PGProperty.CHANNEL_BINDING),
          new Setting("require_auth", "PGREQUIREAUTH", PGProperty.REQUIRE_AUTH),
          new Setting("gssencmode", "PGGSSENCMODE", PGProperty.GSS_ENC_MODE));

  private final String server;
  private final String database;
  private final Properties properties = new Properties();

  /** Reads a URL as libpq does. What it lacks comes from the environment or ~/.pgpass. */
  public Source(String url, Map<String, String> environment) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw malformed();
    }
    KNOWN.forEach(setting -> set(setting.parameter(), environment.get(setting.variable())));
    for (String part : List.of("user", "password", "port", "dbname")) {
      set(part, decode(Objects.requireNonNullElse(parts.group(part), "")));
    }
    for (String pair :
        Splitter.on('&')
            .omitEmptyStrings()
            .split(Objects.requireNonNullElse(parts.group("query"), ""))) {
      String[] sides = pair.split("=", 2);
      if (sides.length != 2) {
        throw malformed();
      }
      set(sides[0], decode(sides[1]));
    }
    // As in libpq, a certificate that is given is also used.
    if (PGProperty.SSL_ROOT_CERT.isPresent(properties)
        && "require".equals(PGProperty.SSL_MODE.getOrDefault(properties))) {
      PGProperty.SSL_MODE.set(properties, "verify-ca");
    }
    String port = properties.getProperty(PGProperty.PG_PORT.getName(), "5432");
    if (!port.matches("\\d{1,5}")) {
      throw malformed();
    }
    server = parts.group("host") + ":" + port;
    database = properties.getProperty(PGProperty.PG_DBNAME.getName(), "");
    PGProperty.APPLICATION_NAME.set(properties, "anabranch import");
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "10");
  }

  /** An unknown parameter may ask for another server, or for a safeguard. So it is refused. */
  private void set(String parameter, @Nullable String value) {
    Setting setting =
        KNOWN.stream()
            .filter(known -> known.parameter().equals(parameter))
            .findAny()
            // It is not named, since it may be the rest of a password with an ampersand.
            .orElseThrow(() ->
                new ApiException(
                    Problem.Kind.BAD_REQUEST,
                    "the source's URL has a parameter that is none of "
                        + KNOWN.stream().map(Setting::parameter).toList()));
    if (!Strings.isNullOrEmpty(value)) {
      setting.property().set(properties, value);
    }
  }

  private static String decode(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      throw malformed();
    }
  }

  private static ApiException malformed() {
    return new ApiException(
        Problem.Kind.BAD_REQUEST,
        "the source must be a URL such as postgresql://user:password@host:5432/database, with special characters percent-encoded");
  }

  Connection connect() throws SQLException {
    return open(properties);
  }

  Connection connectForReplication() throws SQLException {
    var replicating = (Properties) properties.clone();
    PGProperty.REPLICATION.set(replicating, "database");
    return open(replicating);
  }

  private Connection open(Properties chosen) throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://"
                + server
                + "/"
                + URLEncoder.encode(database, StandardCharsets.UTF_8),
            chosen);
    try {
      Sql.run(connection, SETTINGS);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  @Override
  public String toString() {
    return server + "/" + database;
  }
}
