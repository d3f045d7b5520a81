package io.anabranch.cli.backfill;

import io.anabranch.api.BackfillPlan;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells whether any row has taken another key since a pass began.
 *
 * @param marks one for each part, or none if the cluster could not watch keys then
 */
record KeyWatch(List<Long> marks) {
  static KeyWatch begin(Connection connection, BackfillPlan plan) throws SQLException {
    List<Long> marks = new ArrayList<>();
    for (BackfillPlan.Part part : plan.parts()) {
      if (part.watch() != null) {
        marks.add(read(connection, part.watch(), /* begins= */ true));
      }
    }
    return new KeyWatch(marks);
  }

  boolean differsFrom(KeyWatch other) {
    return !marks.isEmpty() && !other.marks.isEmpty() && !equals(other);
  }

  boolean seesNewKey(Connection connection, BackfillPlan.Part part) throws SQLException {
    return part.watch() != null
        && read(connection, part.watch(), /* begins= */ false) != marks.get(part.number());
  }

  private static long read(Connection connection, BackfillPlan.Watch watch, boolean begins)
      throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SELECT anabranch_key_mark(?, ?, ?)")) {
      query.setLong(1, watch.table());
      query.setInt(2, watch.shard());
      query.setBoolean(3, begins);
      try (ResultSet mark = query.executeQuery()) {
        mark.next();
        return mark.getLong(1);
      }
    }
  }
}
