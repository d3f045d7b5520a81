package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.ArrayList;
import java.util.List;

/** Reads the statements about domains, each after the word DOMAIN. */
record DomainParser(Tokens in) {
  Ddl create() {
    RelationName name = in.relation();
    in.accept("as");
    List<Ddl.Constraint> constraints = new ArrayList<>();
    Ddl.ColumnDefinition like = new ColumnParser(in, constraints).column(name.name());
    if (like.identity() != null || like.generated() != null) {
      throw Tokens.syntaxError("specifying GENERATED not supported for domains");
    }
    return new Ddl.CreateDomain(name, like, constraints.stream().map(DomainParser::check).toList());
  }

  Ddl alter() {
    RelationName name = in.relation();
    in.refuse("ADD NOT NULL");
    if (in.accept("add")) {
      return new Ddl.AddDomainCheck(
          name, check(new ColumnParser(in, new ArrayList<>()).addedConstraint()));
    }
    if (!in.accept("drop", "constraint")) {
      throw SqlException.unsupported("ALTER DOMAIN other than ADD and DROP CONSTRAINT");
    }
    var drop = new Ddl.DropDomainCheck(name, in.accept("if", "exists"), in.name());
    in.cascade();
    return drop;
  }

  Ddl drop() {
    boolean ifExists = in.accept("if", "exists");
    return new Ddl.DropDomain(in.list(in::relation), ifExists, in.cascade());
  }

  private static Ddl.CheckCondition check(Ddl.Constraint constraint) {
    if (!(constraint instanceof Ddl.CheckCondition check)) {
      throw Tokens.syntaxError("keys and unique constraints are not possible for domains");
    }
    if (!check.valid()) {
      throw SqlException.unsupported("NOT VALID on a domain's constraint");
    }
    return check;
  }
}
