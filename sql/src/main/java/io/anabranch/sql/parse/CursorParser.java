package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;

/** Reads DECLARE, FETCH and MOVE, each after its first word. */
record CursorParser(Tokens in) {
  Statement declare() {
    String name = in.name();
    do {
      in.refuse("BINARY", "SCROLL");
    } while (in.acceptAny("insensitive", "asensitive") || in.accept("no", "scroll"));
    in.expect("cursor");
    boolean hold = !in.accept("without", "hold") && in.accept("with", "hold");
    in.expect("for");
    Query query = new QueryParser(in).query();
    if (query.writes() || (hold && query.locking() != null)) {
      throw SqlException.unsupported("a cursor that writes, or one WITH HOLD that locks,");
    }
    return new SessionStatement.Declare(name, hold, query);
  }

  Statement fetch(boolean move) {
    in.refuse("PRIOR", "FIRST", "LAST", "ABSOLUTE", "RELATIVE", "BACKWARD");
    in.acceptAny("forward", "next");
    long count =
        in.accept("all")
            ? Long.MAX_VALUE
            : in.at(Token.Kind.NUMBER) || in.atAny("-", "+") ? in.integer() : 1;
    if (count <= 0) {
      throw SqlException.unsupported("fetching a row again");
    }
    in.acceptAny("from", "in");
    return new SessionStatement.Fetch(in.name(), count, move);
  }
}
