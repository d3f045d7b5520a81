package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import java.util.List;

/** Reads the statements about views, each after the word VIEW. */
record ViewParser(Tokens in) {
  Ddl create(boolean orReplace) {
    RelationName name = in.relation();
    List<String> columns = in.optionalNames();
    if (in.accept("with")) {
      var _ = in.parenthesizedList(this::option);
    }
    in.expect("as");
    Query query = new QueryParser(in).query();
    in.refuse("WITH CHECK OPTION", "WITH LOCAL CHECK OPTION", "WITH CASCADED CHECK OPTION");
    return new Ddl.CreateView(name, orReplace, columns, query);
  }

  Ddl drop() {
    boolean ifExists = in.accept("if", "exists");
    return new Ddl.DropView(in.list(in::relation), ifExists, in.cascade());
  }

  /** Whoever may read a view may read its tables, so it is all the same whose rights are used. */
  private String option() {
    String option = in.label();
    if (!option.equals("security_invoker")) {
      throw SqlException.unsupported("the view option " + option);
    }
    if (in.accept("=")) {
      in.next();
    }
    return option;
  }
}
