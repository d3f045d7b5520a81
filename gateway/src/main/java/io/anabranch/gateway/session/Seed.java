package io.anabranch.gateway.session;

import io.anabranch.model.schema.Schema;
import java.util.List;
import java.util.function.Consumer;

/**
 * An INSERT into a table that its own transaction creates. It waits for the commit, when the
 * catalog gives the table its ids.
 */
public interface Seed {
  String table();

  /** Returns the size of the statement and its parameters. */
  long bytes();

  /** Computes the rows for the table that has its name in this schema. */
  void forEachRow(Schema schema, Consumer<List<Object>> action);
}
