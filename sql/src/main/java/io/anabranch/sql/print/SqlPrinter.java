package io.anabranch.sql.print;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;

/** Writes schema objects as SQL that both PostgreSQL and Anabranch read. */
@SuppressWarnings("DoNotCallSuggester")
public final class SqlPrinter {
  private SqlPrinter() {}

  /** Returns a script that creates every table and index. */
  public static String schema(Schema schema) {
    throw SqlException.unsupported("printing");
  }

  /** Returns an expression over the table's columns. */
  public static String expression(Expr expr, Table table) {
    throw SqlException.unsupported("printing");
  }

  /** Returns CREATE INDEX, as pg_indexes shows it. */
  public static String createIndex(Table table, Index index) {
    throw SqlException.unsupported("printing");
  }

  /** Returns a name, quoted if it needs to be. */
  public static String identifier(String name) {
    throw SqlException.unsupported("printing");
  }
}
