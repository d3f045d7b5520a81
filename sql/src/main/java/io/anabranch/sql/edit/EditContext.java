package io.anabranch.sql.edit;

import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * All that an edit takes from outside, so that the same statements and context give the same
 * change.
 *
 * @param ids gives a number never given before, for each new table, column, index and check
 * @param now what now() means where existing rows are filled
 * @param seed decides the random values with which existing rows are filled
 */
public record EditContext(LongSupplier ids, Instant now, long seed) {}
