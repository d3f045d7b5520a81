package io.anabranch.sql.edit;

import io.anabranch.model.expr.Environment;
import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * All that an edit takes from outside, so that the same statements and context give the same
 * change.
 *
 * @param ids gives a positive number never given before, for each new table, column, index and
 *     check
 * @param now what now() means where existing rows are filled
 * @param seed decides the random values with which existing rows are filled
 * @param timeZone the session's, in which times are read and converted
 */
public record EditContext(LongSupplier ids, Instant now, long seed, String timeZone) {
  /** Makes the context of a session in the default time zone. */
  public EditContext(LongSupplier ids, Instant now, long seed) {
    this(ids, now, seed, Environment.DEFAULT.timeZone());
  }

  Environment environment() {
    return Environment.at(now.toEpochMilli(), timeZone);
  }
}
