package io.anabranch.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.io.Resources;
import io.anabranch.api.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * What the source's catalogs hold.
 *
 * @param items all but the tables themselves
 * @param absent what production has no kind of
 */
record SourceSchema(List<SourceTable> tables, List<Item> items, List<Report.Finding> absent) {
  private static final String SCHEMA = query("schema.sql");
  private static final String PULSE = query("pulse.sql");

  /**
   * The source at one moment.
   *
   * @param fingerprint differs after any DDL that the import must know of
   */
  record Pulse(long logEnd, long epochMillis, String fingerprint) {
    void requireSameSchema(Pulse planned) {
      if (!fingerprint.equals(planned.fingerprint)) {
        throw new Replan();
      }
    }
  }

  static Pulse pulse(Connection source) throws SQLException {
    return Sql.query(
            source, PULSE, row -> new Pulse(row.getLong(1), row.getLong(2), row.getString(3)))
        .getFirst();
  }

  static SourceSchema read(Connection source, String publication) throws SQLException {
    try {
      return Json.readAnswer(SourceSchema.class, Sql.text(source, SCHEMA, publication));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String query(String file) {
    try {
      return Resources.toString(
          Resources.getResource(SourceSchema.class, file), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
