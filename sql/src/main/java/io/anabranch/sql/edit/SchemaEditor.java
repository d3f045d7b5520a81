package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.syntax.Ddl;
import java.util.List;

/** Works out what DDL does to a schema and its rows. It touches nothing. */
@SuppressWarnings("DoNotCallSuggester")
public final class SchemaEditor {
  private SchemaEditor() {}

  /** The net change of some statements, and the notices that they raised. */
  public record Result(SchemaChange change, List<String> notices) {}

  /** Applies a script that holds only DDL. */
  public static Result apply(Schema schema, String sql, EditContext context) {
    return apply(schema, List.of(), context);
  }

  /** Applies the statements in order, all or none. */
  public static Result apply(Schema schema, List<Ddl> statements, EditContext context) {
    throw SqlException.unsupported("DDL");
  }

  /**
   * Checks the statements of an open transaction, whose tables may still lack a primary key, and
   * returns the last one's notices.
   */
  public static List<String> checkSoFar(Schema schema, List<Ddl> statements) {
    throw SqlException.unsupported("DDL");
  }
}
