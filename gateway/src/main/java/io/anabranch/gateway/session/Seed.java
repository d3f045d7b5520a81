package io.anabranch.gateway.session;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * An INSERT into a table that its own transaction creates. It waits until the DDL is committed,
 * since the shards have no such table before.
 */
public interface Seed {
  String table();

  /** Returns the size of the statement and its parameters. */
  long bytes();

  /** Computes the rows as they would be in this schema, without asking a shard. */
  List<List<Object>> rows(Schema schema, ToLongFunction<Column> identities);

  /** Inserts the rows, in the session's transaction. */
  void insert();
}
