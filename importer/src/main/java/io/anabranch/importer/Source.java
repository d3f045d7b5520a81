package io.anabranch.importer;

import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGProperty;

/** The PostgreSQL that is imported. Its password goes only to the driver, and into no text. */
public final class Source {
  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?"
              + "(?<host>(?:[\\w.-]+|\\[[0-9A-Fa-f:.]+])(?::\\d{1,5})?)(?:/(?<database>[^?@]*))?(?:\\?(?<query>.*))?");

  /** Values then have the text that production gives them, and a hidden row is an error. */
  private static final String SETTINGS =
      """
      SET TIME ZONE 'UTC'; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres; SET extra_float_digits = 3;
      SET bytea_output = hex; SET search_path = ''; SET row_security = off; SET statement_timeout = 0;
      SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET jit = off;
      SET standard_conforming_strings = on; SET quote_all_identifiers = off; SET synchronous_commit = local;
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('idle_session_timeout', 'transaction_timeout')
      """;

  private final String place;
  private final Properties properties = new Properties();

  /** Reads a URL. What it lacks comes from {@code PGUSER}, {@code PGPASSWORD} or ~/.pgpass. */
  public Source(String url, Map<String, String> environment) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw malformed();
    }
    Map.of("PGUSER", "user", "PGPASSWORD", "password", "PGSSLMODE", "sslmode")
        .forEach((variable, property) -> {
          if (environment.containsKey(variable)) {
            properties.setProperty(property, environment.get(variable));
          }
        });
    for (String part : new String[] {"user", "password"}) {
      if (parts.group(part) != null) {
        properties.setProperty(part, decode(parts.group(part)));
      }
    }
    for (String pair : Objects.requireNonNullElse(parts.group("query"), "").split("&")) {
      String[] sides = pair.split("=", 2);
      if (sides.length == 2) {
        properties.setProperty(sides[0], decode(sides[1]));
      }
    }
    PGProperty.APPLICATION_NAME.set(properties, "anabranch import");
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "10");
    place = parts.group("host") + "/" + Objects.requireNonNullElse(parts.group("database"), "");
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
    Connection connection = DriverManager.getConnection("jdbc:postgresql://" + place, chosen);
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
    return place;
  }
}
