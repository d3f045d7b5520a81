package io.anabranch.catalog.state;

import io.anabranch.model.schema.ColumnId;

/**
 * How a merge changes the values that a column holds.
 *
 * @param column the column that holds the new values
 * @param formula a hash of the expression that leaves out names and types, which differ when a
 *     migration runs a second time
 */
public record Rewrite(ColumnId column, long formula) {}
