package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.WindowSpec;
import java.util.List;

/** Reads the definition of a window. */
record WindowParser(Tokens in, TermParser terms) {
  WindowSpec window() {
    return in.parenthesized(() ->
        new WindowSpec(
            in.peek().isName() && !in.atAny("partition", "rows", "range", "groups")
                ? in.name()
                : null,
            in.accept("partition", "by") ? in.list(terms::term) : List.of(),
            new QueryParser(in).orderBy(),
            in.atAny("rows", "range", "groups") ? frame() : null));
  }

  private WindowSpec.Frame frame() {
    boolean byPeers = !in.next().is("rows");
    boolean between = in.accept("between");
    WindowSpec.Edge start = edge(byPeers);
    in.require(!between || in.accept("and"));
    WindowSpec.Edge end =
        between ? edge(byPeers) : new WindowSpec.Edge(WindowSpec.Side.CURRENT_ROW);
    in.accept("exclude", "no", "others");
    in.refuse("EXCLUDE");
    if (start.side().compareTo(end.side()) > 0
        || start.side() == WindowSpec.Side.UNBOUNDED_FOLLOWING
        || end.side() == WindowSpec.Side.UNBOUNDED_PRECEDING) {
      throw new SqlException(SqlState.WINDOWING_ERROR, "a frame cannot end before it starts");
    }
    return new WindowSpec.Frame(byPeers, start, end);
  }

  private WindowSpec.Edge edge(boolean byPeers) {
    if (in.accept("current", "row")) {
      return new WindowSpec.Edge(WindowSpec.Side.CURRENT_ROW);
    }
    if (in.accept("unbounded")) {
      return new WindowSpec.Edge(
          precedes() ? WindowSpec.Side.UNBOUNDED_PRECEDING : WindowSpec.Side.UNBOUNDED_FOLLOWING);
    }
    if (byPeers) {
      throw SqlException.unsupported("RANGE or GROUPS with an offset");
    }
    Term offset = terms.operand();
    return new WindowSpec.Edge(
        precedes() ? WindowSpec.Side.PRECEDING : WindowSpec.Side.FOLLOWING, offset);
  }

  private boolean precedes() {
    in.require(in.atAny("preceding", "following"));
    return in.next().is("preceding");
  }
}
