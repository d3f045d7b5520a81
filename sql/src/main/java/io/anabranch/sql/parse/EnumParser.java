package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.List;

/** Reads the statements about enum types, each after the word TYPE. */
final class EnumParser {
  private final Tokens in;

  EnumParser(Tokens in) {
    this.in = in;
  }

  Ddl.CreateType create() {
    RelationName name = in.relation();
    if (!in.accept("as", "enum")) {
      throw SqlException.unsupported("a type that is not an enum");
    }
    return new Ddl.CreateType(
        name, in.accept("(", ")") ? List.of() : in.parenthesizedList(in::string), false);
  }

  Ddl alter() {
    RelationName type = in.relation();
    if (in.accept("rename", "to")) {
      return new Ddl.RenameType(type, in.name());
    }
    if (in.accept("rename", "value")) {
      String label = in.string();
      in.expect("to");
      return new Ddl.RenameEnumValue(type, label, in.string());
    }
    in.refuse(
        "OWNER TO",
        "SET SCHEMA",
        "ADD ATTRIBUTE",
        "DROP ATTRIBUTE",
        "ALTER ATTRIBUTE",
        "RENAME ATTRIBUTE");
    in.expect("add", "value");
    boolean ifNotExists = in.accept("if", "not", "exists");
    String label = in.string();
    boolean before = in.accept("before");
    return new Ddl.AddEnumValue(
        type, label, ifNotExists, (before || in.accept("after")) ? in.string() : null, before);
  }

  Ddl drop() {
    boolean ifExists = in.accept("if", "exists");
    List<RelationName> names = in.list(in::relation);
    return new Ddl.DropType(names, ifExists, !in.accept("restrict") && in.accept("cascade"));
  }

  /**
   * Reads what follows DO. CREATE TYPE has no IF NOT EXISTS, so tools write a block that catches
   * the error. That is the only block which is understood.
   */
  Ddl block() {
    var body = new Tokens(in.at(Token.Kind.STRING) ? in.string() : "");
    if (body.accept("begin", "create", "type")) {
      Ddl.CreateType create = new EnumParser(body).create();
      if (body.accept(";", "exception", "when", "duplicate_object", "then", "null", ";", "end")) {
        body.accept(";");
        if (body.at(Token.Kind.END)) {
          return new Ddl.CreateType(create.name(), create.labels(), true);
        }
      }
    }
    throw SqlException.unsupported("DO");
  }
}
