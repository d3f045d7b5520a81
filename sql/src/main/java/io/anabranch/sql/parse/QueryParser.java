package io.anabranch.sql.parse;

import io.anabranch.base.SqlException;
import io.anabranch.model.row.LockMode;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Query.Common;
import io.anabranch.sql.syntax.Query.FromFunction;
import io.anabranch.sql.syntax.Query.FromQuery;
import io.anabranch.sql.syntax.Query.FromTable;
import io.anabranch.sql.syntax.Query.FromValues;
import io.anabranch.sql.syntax.Query.Join;
import io.anabranch.sql.syntax.Query.Locking;
import io.anabranch.sql.syntax.Query.Output;
import io.anabranch.sql.syntax.Query.SortKey;
import io.anabranch.sql.syntax.Query.Source;
import io.anabranch.sql.syntax.Query.Union;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads queries, and the clauses that they share with other statements. */
final class QueryParser {

  private static final Set<String> NEEDS_AS =
      Names.words(
          "array create except fetch for from grant group having intersect into limit offset on order returning to union where window with");

  private final Tokens in;
  private final TermParser terms;
  private boolean forExistence;

  QueryParser(Tokens in) {
    this.in = in;
    this.terms = new TermParser(in);
  }

  static boolean isNext(Tokens in) {
    return in.atAny("select", "with", "table") || in.at("values", "(");
  }

  Query query() {
    return in.nested(() -> whole(with()));
  }

  /** Reads a query or a write, either of which may follow WITH. */
  Statement statement() {
    return in.nested(() -> {
      List<Common> with = with();
      if (!in.atAny("insert", "update", "delete")) {
        return whole(with);
      }
      Write.OfTable write = new WriteParser(in).write();
      return with.isEmpty() ? write : new Write.With(with, write);
    });
  }

  /** Reads the query of EXISTS, which needs no select list. */
  Query existenceQuery() {
    forExistence = true;
    return query();
  }

  private Query whole(List<Common> with) {
    boolean parenthesized = in.at("(");
    return rest(with, simple(), parenthesized);
  }

  /** Reads on, if what was taken for a whole query in parentheses was only the start of one. */
  Query continued(Query start) {
    return in.atAny("union", "intersect", "except", "order", "limit", "offset", "fetch")
        ? rest(List.of(), inParentheses(start), true)
        : start;
  }

  /** Does the same for a term, which may be such a query. */
  Term continued(Term term) {
    return term instanceof Term.Subquery(var use, Query start) && use == Term.Subquery.Use.SCALAR
        ? new Term.Subquery(use, continued(start))
        : term;
  }

  private Source continued(Source source) {
    return source instanceof FromQuery only && only.alias().equals(Query.UNNAMED)
        ? new FromQuery(continued(only.query()), false, Query.UNNAMED, List.of())
        : source;
  }

  private static Query inParentheses(Query query) {
    return Query.allOf(new FromQuery(query, false, Query.UNNAMED, List.of()));
  }

  private Query rest(List<Common> with, Query first, boolean parenthesized) {
    List<Union> unions = new ArrayList<>();
    while (in.atAny("union", "intersect", "except")) {
      unions.add(union());
    }
    List<SortKey> orderBy = orderBy();
    Query.LockClause locking = locking();
    Term offset = offset();
    Term limit = limit();
    offset = offset == null ? offset() : offset;
    locking = locking == null ? locking() : locking;
    // As in PostgreSQL, the clauses around a lone query in parentheses join its own.
    Query inner =
        parenthesized && unions.isEmpty() && first.from() instanceof FromQuery only
            ? only.query()
            : first;
    unions.addAll(inner.unions());
    requireOnce("WITH", !with.isEmpty(), !inner.with().isEmpty());
    requireOnce("ORDER BY", !orderBy.isEmpty(), !inner.orderBy().isEmpty());
    requireOnce("LIMIT", limit != null, inner.limit() != null);
    requireOnce("OFFSET", offset != null, inner.offset() != null);
    if (locking != null && !unions.isEmpty()) {
      throw SqlException.unsupported("FOR UPDATE with UNION");
    }
    return new Query(
        with.isEmpty() ? inner.with() : with,
        inner.distinct(),
        inner.distinctOn(),
        inner.outputs(),
        inner.from(),
        inner.where(),
        inner.groupBy(),
        inner.having(),
        inner.windows(),
        List.copyOf(unions),
        orderBy.isEmpty() ? inner.orderBy() : orderBy,
        limit == null ? inner.limit() : limit,
        offset == null ? inner.offset() : offset,
        both(locking, inner.locking()));
  }

  private static Query.@Nullable LockClause both(
      Query.@Nullable LockClause one, Query.@Nullable LockClause other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    if (!one.tables().equals(other.tables())) {
      throw SqlException.unsupported("more than one locking clause");
    }
    return new Query.LockClause(one.mode().and(other.mode()), one.tables());
  }

  private static void requireOnce(String clause, boolean outside, boolean inside) {
    if (outside && inside) {
      throw Tokens.syntaxError("multiple " + clause + " clauses not allowed");
    }
  }

  private List<Common> with() {
    if (!in.accept("with")) {
      return List.of();
    }
    boolean recursive = in.accept("recursive");
    return in.list(() -> common(recursive));
  }

  private Common common(boolean recursive) {
    String name = in.name();
    List<String> columns = in.optionalNames();
    in.expect("as");
    boolean materialized = !in.accept("not", "materialized") && in.accept("materialized");
    Statement body = in.parenthesized(new QueryParser(in)::statement);
    in.refuse("SEARCH", "CYCLE");
    return new Common(name, columns, recursive, materialized, body);
  }

  /** Reads a set operator and its query. INTERSECT binds more tightly than the others. */
  private Union union() {
    var kind = Query.SetKind.valueOf(in.next().value().toUpperCase(Locale.ROOT));
    boolean all = !in.accept("distinct") && in.accept("all");
    Query query = simple();
    List<Union> tighter = new ArrayList<>();
    while (kind != Query.SetKind.INTERSECT && in.at("intersect")) {
      tighter.add(union());
    }
    return new Union(kind, all, query.combinedWith(tighter));
  }

  /** Reads a query up to its HAVING. */
  private Query simple() {
    if (in.atAny("insert", "update", "delete")) {
      throw SqlException.unsupported("a write inside a query");
    }
    if (in.at("(")) {
      return inParentheses(in.parenthesized(this::query));
    }
    if (in.accept("values")) {
      return Query.allOf(new FromValues(rows()));
    }
    if (in.accept("table")) {
      RelationName name = in.relation();
      return Query.allOf(new FromTable(name, name.name()));
    }
    in.expect("select");

    boolean distinct = !in.accept("all") && in.accept("distinct");
    List<Term> distinctOn =
        distinct && in.accept("on") ? in.parenthesizedList(terms::term) : List.of();
    boolean noOutputs = forExistence && !distinct && in.at("from");
    forExistence = false;
    if (!noOutputs
        && (in.atAny(
                "from",
                "where",
                "group",
                "having",
                "order",
                "limit",
                "offset",
                "union",
                "intersect",
                "except",
                ")")
            || in.atStatementEnd())) {
      throw SqlException.unsupported("an empty select list");
    }
    List<Output> outputs =
        noOutputs ? List.of(new Output(new Term.Truth(true), "bool")) : in.list(this::output);
    if (in.at("into")) {
      throw SqlException.unsupported("SELECT INTO");
    }
    Source from = in.accept("from") ? sources() : null;
    Term where = terms.termAfter("where");
    List<List<Term>> groupBy =
        in.accept("group", "by") ? new GroupParser(in, terms).sets() : List.of();
    Term having = terms.termAfter("having");
    List<Query.NamedWindow> windows = in.accept("window") ? in.list(this::namedWindow) : List.of();
    return new Query(
        List.of(),
        distinct && distinctOn.isEmpty(),
        distinctOn,
        outputs,
        from,
        where,
        groupBy,
        having,
        windows,
        List.of(),
        List.of(),
        null,
        null,
        null);
  }

  private Query.NamedWindow namedWindow() {
    String name = in.name();
    in.expect("as");
    return new Query.NamedWindow(name, new WindowParser(in, terms).window());
  }

  /** Reads the rows after VALUES. */
  List<List<Term>> rows() {
    List<List<Term>> rows = in.list(() -> in.parenthesizedList(terms::term));
    if (rows.stream().anyMatch(row -> row.size() != rows.getFirst().size())) {
      throw Tokens.syntaxError("VALUES lists must all be the same length");
    }
    return rows;
  }

  Output output() {
    if (in.accept("*")) {
      return new Output(new Term.Star(null), "*");
    }
    Term value = terms.term();
    if (in.accept("as")) {
      return new Output(value, in.label());
    }
    return new Output(
        value, in.peek().isName() || atKeywordLabel() ? in.label() : OutputNames.of(value));
  }

  /** A reserved word that starts no clause may name an output without AS. */
  private boolean atKeywordLabel() {
    Token after = in.peek(1);
    return in.at(Token.Kind.WORD)
        && !NEEDS_AS.contains(in.peek().value())
        && (after.is(",")
            || after.is(")")
            || after.is(";")
            || after.is("from")
            || after.kind() == Token.Kind.END);
  }

  List<SortKey> orderBy() {
    return in.accept("order", "by") ? in.list(() -> sortKey(terms.term())) : List.of();
  }

  /** Reads the direction that follows a key. */
  SortKey sortKey(Term value) {
    if (in.at("using")) {
      throw SqlException.unsupported("ORDER BY ... USING");
    }
    boolean descending = !in.accept("asc") && in.accept("desc");
    boolean nullsFirst = in.accept("nulls", "first") || (!in.accept("nulls", "last") && descending);
    return new SortKey(value, descending, nullsFirst);
  }

  private @Nullable Term limit() {
    if (in.accept("limit")) {
      return in.accept("all") ? null : terms.term();
    }
    if (!in.accept("fetch")) {
      return null;
    }
    in.require(in.acceptAny("first", "next"));
    Term count = in.atAny("row", "rows") ? new Term.Numeral("1") : terms.operand();
    in.require(in.acceptAny("row", "rows"));
    in.refuse("WITH TIES");
    in.expect("only");
    return count;
  }

  private @Nullable Term offset() {
    Term offset = terms.termAfter("offset");
    if (offset != null) {
      in.acceptAny("row", "rows");
    }
    return offset;
  }

  private Query.@Nullable LockClause locking() {
    Query.LockClause all = null;
    if (!in.accept("for", "read", "only")) {
      while (in.accept("for")) {
        all = both(all, lockClause());
      }
    }
    return all;
  }

  private Query.LockClause lockClause() {
    LockMode strength =
        in.accept("key", "share")
            ? LockMode.KEY_SHARE
            : in.accept("share")
                ? LockMode.SHARE
                : in.accept("no", "key", "update") ? LockMode.NO_KEY_UPDATE : LockMode.UPDATE;
    in.require(strength != LockMode.UPDATE || in.accept("update"));
    List<String> tables = in.accept("of") ? in.list(in::name) : List.of();
    Locking.Patience patience =
        in.accept("nowait")
            ? Locking.Patience.NOWAIT
            : in.accept("skip", "locked") ? Locking.Patience.SKIP_LOCKED : Locking.Patience.WAIT;
    return new Query.LockClause(new Locking(strength, patience), tables);
  }

  Source sources() {
    return crossedWith(joinedWith(source()));
  }

  private Source crossedWith(Source left) {
    return in.accept(",")
        ? in.nested(() -> crossedWith(Join.cross(left, joinedWith(source()))))
        : left;
  }

  private Source joinedWith(Source left) {

    return in.atAny("join", "inner", "left", "right", "full", "natural", "cross")
        ? in.nested(() -> joinedWith(join(left)))
        : left;
  }

  private Source join(Source left) {
    if (in.accept("cross", "join")) {
      return Join.cross(left, source());
    }
    boolean natural = in.accept("natural");
    Query.JoinSide side = Query.JoinSide.INNER;
    if (!in.accept("inner") && in.atAny("left", "right", "full")) {
      side = Query.JoinSide.valueOf(in.next().value().toUpperCase(Locale.ROOT));
      in.accept("outer");
    }
    in.expect("join");
    if (natural) {
      return new Join(left, source(), side, true, null, List.of());
    }
    Source right = joinedWith(source());
    if (in.accept("using")) {
      List<String> shared = in.parenthesizedList(in::name);
      refuseJoinAlias();
      return new Join(left, right, side, false, null, shared);
    }
    in.expect("on");
    return new Join(left, right, side, false, terms.term(), List.of());
  }

  private void refuseJoinAlias() {
    if (in.at("as") || in.peek().isName()) {
      throw SqlException.unsupported("an alias for a join");
    }
  }

  /** Reads the names that may follow a function in FROM. */
  private Source function(Term.Call call, String name) {
    boolean ordinality = in.accept("with", "ordinality");
    String alias = in.at("as", "(") && in.accept("as") ? name : alias(name);
    if (in.at("(") && in.peek(2).isLabel()) {
      throw SqlException.unsupported("a list of column definitions");
    }
    return new FromFunction(call, ordinality, alias, in.optionalNames());
  }

  private Source source() {
    boolean lateral = in.accept("lateral");
    in.refuse("ROWS FROM");
    if (in.atAny("cast", "current_date", "current_timestamp", "localtimestamp", "current_user")
        || (in.at("current_schema") && !in.peek(1).is("("))
        || (in.atAny("left", "right") && in.peek(1).is("("))) {
      throw SqlException.unsupported(in.peek().value().toUpperCase(Locale.ROOT) + " in FROM");
    }
    if (in.at("(")) {
      Source inside =
          in.parenthesized(() ->
              isNext(in)
                  ? new FromQuery(query(), false, Query.UNNAMED, List.of())
                  : continued(joinedWith(source())));
      if (inside instanceof FromQuery query) {
        return new FromQuery(query.query(), lateral, alias(query.alias()), in.optionalNames());
      }
      in.require(!lateral);
      refuseJoinAlias();
      return inside;
    }
    in.accept("only");
    RelationName name =
        in.at("current_schema") ? new RelationName(null, in.label()) : in.relation();
    if (in.at("(")) {
      if (!(new CallParser(in, terms).call(name.name()) instanceof Term.Call call)) {
        throw Tokens.syntaxError("window functions are not allowed in FROM");
      }
      TermParser.checkDepth(call);

      return function(call, name.name());
    }
    in.require(!lateral);
    FromTable table = new FromTable(name, alias(name.name()));
    in.refuse("TABLESAMPLE");
    if (in.at("(")) {
      throw SqlException.unsupported("renaming a table's columns in FROM");
    }
    return table;
  }

  String alias(String otherwise) {
    return in.accept("as") || in.peek().isName() ? in.name() : otherwise;
  }
}
