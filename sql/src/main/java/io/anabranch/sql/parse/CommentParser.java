package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.SchemaObject.Kind;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.Locale;

/** Reads COMMENT ON, after its first word. */
final class CommentParser {
  private final Tokens in;

  CommentParser(Tokens in) {
    this.in = in;
  }

  Ddl comment() {
    in.expect("on");
    String word = in.label();
    return switch (word) {
      case "type" -> on(Kind.TYPE, in.relation(), "");
      case "table" -> on(Kind.TABLE, in.relation(), "");

      case "index" -> on(Kind.INDEX, in.relation(), "");
      case "sequence", "domain", "view" ->
          on(Kind.valueOf(word.toUpperCase(Locale.ROOT)), in.relation(), "");
      case "column" -> column();
      case "constraint" -> {
        String name = in.name();
        in.expect("on");
        yield on(Kind.CONSTRAINT, in.relation(), name);
      }
      default -> throw SqlException.unsupported("COMMENT ON " + word.toUpperCase(Locale.ROOT));
    };
  }

  private Ddl column() {
    String first = in.name();
    in.expect(".");
    String second = in.label();
    return in.accept(".")
        ? on(Kind.COLUMN, new RelationName(first, second), in.label())
        : on(Kind.COLUMN, new RelationName(null, first), second);
  }

  private Ddl on(Kind kind, RelationName target, String part) {
    in.expect("is");
    return new Ddl.Comment(kind, target, part, in.accept("null") ? "" : in.string());
  }
}
