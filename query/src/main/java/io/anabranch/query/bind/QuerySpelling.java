package io.anabranch.query.bind;

import com.google.common.collect.Iterables;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.model.schema.ViewType;
import io.anabranch.model.type.Identifiers;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Writes a query so that no later column or name can change its meaning. Each item of FROM gets an
 * alias that no other has, each column is qualified, and stars, USING and NATURAL are written out.
 * It asks the binder's own scopes what the names stand for.
 */
final class QuerySpelling {
  private final ViewText out;
  private final Schema schema;
  private final Set<String> aliases = new HashSet<>();

  /** What writes each column that has come into reach. */
  private final IdentityHashMap<Names.Attribute, Runnable> columns = new IdentityHashMap<>();

  QuerySpelling(ViewText out, Schema schema) {
    this.out = out;
    this.schema = schema;
  }

  /**
   * Writes a query that is known to bind.
   *
   * @param ofView whether its results are the view's columns
   */
  void query(Query written, Names outer, boolean ofView) {
    Query query = written.withoutParentheses();
    if (query.locking() != null) {
      throw SqlException.unsupported("a locking clause in a view");
    }
    Names around = with(query.with(), outer);
    if (query.unions().isEmpty()) {
      select(query, around, ofView);
    } else {
      part(query.firstPart(), around, ofView);
      for (Query.Union union : query.unions()) {
        out.add("\n" + union.kind() + (union.all() ? " ALL\n" : "\n"));
        part(union.query(), around, false);
      }
      List<String> results =
          query.orderBy().isEmpty()
              ? List.of()
              : QueryBinder.bind(query.firstPart(), around.inner(), List.of()).columns().stream()
                  .map(ResultColumn::name)
                  .toList();
      terms(around).orderBy("\nORDER BY ", byNumber(query.orderBy(), results));
    }
    terms(around).clause("\nLIMIT ", query.limit());
    terms(around).clause("\nOFFSET ", query.offset());
  }

  void column(Names.Attribute attribute) {
    Objects.requireNonNull(columns.get(attribute)).run();
  }

  private TermSpelling terms(Names names) {
    return new TermSpelling(out, schema, this, names);
  }

  private Names with(List<Query.Common> commons, Names outer) {
    Names names = outer;
    for (int i = 0; i < commons.size(); i++) {
      Query.Common common = commons.get(i);
      Names before = names;
      names = before.inner();
      var _ = new WithClause(List.of(common), names, false);
      out.add(i > 0 ? ",\n" : common.recursive() ? "WITH RECURSIVE " : "WITH ")
          .name(common.name())
          .names(common.columns());
      out.add(common.materialized() ? " AS MATERIALIZED (" : " AS (");
      query((Query) common.body(), common.recursive() ? names : before, false);
      out.add(i + 1 < commons.size() ? ")" : ")\n");
    }
    return names;
  }

  private void part(Query written, Names around, boolean ofView) {
    Query part = written.withoutParentheses();
    if (part.equals(part.firstPart())) {
      query(part, around, ofView);
    } else {
      out.parenthesized(() -> query(part, around, ofView));
    }
  }

  private void select(Query query, Names around, boolean ofView) {
    if (!ofView
        && query.from() instanceof Query.FromValues values
        && query.equals(Query.allOf(values))) {
      values(values, around);
      return;
    }
    Names names = around.inner();
    var from = new FromClause(query.from(), names);
    Optional<Runnable> sources =
        Optional.ofNullable(query.from()).map(source -> source(source, from, around, around));
    TermSpelling terms = terms(names);
    List<String> results = new ArrayList<>();
    List<Runnable> values = new ArrayList<>();
    for (Query.Output output : query.outputs()) {
      if (output.value() instanceof Term.Star star) {
        for (Names.Attribute attribute :
            Iterables.filter(names.expand(star), each -> !each.hidden())) {
          results.add(attribute.name());
          values.add(() -> column(attribute));
        }
      } else {
        results.add(output.name());
        values.add(() -> terms.operand(output.value()));
      }
    }
    out.add(query.distinct() ? "SELECT DISTINCT " : "SELECT ");
    out.list("DISTINCT ON (", query.distinctOn(), key -> terms.write(byNumber(key, results)));
    out.add(query.distinctOn().isEmpty() ? "" : ") ");
    for (int i = 0; i < values.size(); i++) {
      out.add(i == 0 ? "" : ofView ? ",\n  " : ", ");
      values.get(i).run();
      out.add(ofView ? new ViewPart.OwnColumn(i) : new ViewPart.Alias(results.get(i)));
    }
    String gap = ofView ? "\n" : " ";
    sources.ifPresent(writer -> {
      out.add(gap + "FROM ");
      writer.run();
    });
    terms.clause(gap + "WHERE ", query.where());
    groupBy(
        gap + "GROUP BY ",
        query.groupBy(),
        key ->
            terms.write(
                key instanceof Term.Name name && names.find(name).isPresent()
                    ? key
                    : byNumber(key, results)));
    terms.clause(gap + "HAVING ", query.having());
    out.list(
        gap + "WINDOW ",
        query.windows(),
        named -> {
          out.name(named.name()).add(" AS ");
          terms.window(named.window());
        });
    terms.orderBy(gap + "ORDER BY ", byNumber(query.orderBy(), results));
  }

  private void groupBy(String start, List<List<Term>> sets, Consumer<Term> writer) {
    if (sets.size() == 1 && !sets.getFirst().isEmpty()) {
      out.list(start, sets.getFirst(), writer);
    } else if (!sets.isEmpty()) {
      out.list(
          start + "GROUPING SETS (",
          sets,
          set -> out.parenthesized(() -> out.list("", set, writer)));
      out.add(")");
    }
  }

  private static List<Query.SortKey> byNumber(List<Query.SortKey> keys, List<String> results) {
    return keys.stream()
        .map(key ->
            new Query.SortKey(byNumber(key.value(), results), key.descending(), key.nullsFirst()))
        .toList();
  }

  /** The name of a result may change, but not its number. */
  private static Term byNumber(Term key, List<String> results) {
    return key instanceof Term.Name(String qualifier, String name)
            && qualifier == null
            && results.contains(name)
        ? new Term.Numeral(String.valueOf(results.indexOf(name) + 1))
        : key;
  }

  private void values(Query.FromValues values, Names around) {
    out.list(
        "VALUES ",
        values.rows(),
        row -> out.parenthesized(() -> out.list("", row, terms(around)::write)));
  }

  /**
   * Brings an item's columns into reach, since the select list comes first, and returns what writes
   * it.
   */
  private Runnable source(Query.Source source, FromClause from, Names around, Names lateral) {
    FromClause.Item item = from.bound(source);
    return switch (source) {
      case Query.Join join -> join(join, from, around, lateral);
      case Query.FromTable table when around.defines(table.name()) -> {
        String alias = computed(table.alias(), item);
        yield () -> {
          out.name(table.name().name());
          if (!alias.equals(table.name().name())) {
            out.add(" AS ").name(alias);
          }
        };
      }
      case Query.FromTable table -> stored(table.alias(), item);
      case Query.FromValues values -> {
        String alias = computed("listed", item);
        yield () -> {
          out.parenthesized(() -> values(values, around));
          out.add(" AS ").name(alias);
        };
      }
      case Query.FromFunction function -> {
        String alias = computed(function.alias(), item);

        List<Names.Attribute> own = item.ranges().getFirst().attributes();

        yield () -> {
          terms(lateral).write(function.call());
          out.add(function.ordinality() ? " WITH ORDINALITY AS " : " AS ")
              .name(alias)
              .names(own.stream().map(Names.Attribute::name).toList());
        };
      }
      case Query.FromQuery inner -> {
        String alias = computed(inner.alias(), item);
        yield () -> {
          out.add(inner.lateral() ? "LATERAL " : "")
              .parenthesized(() -> query(inner.query(), inner.lateral() ? lateral : around, false));
          out.add(" AS ").name(alias).names(inner.columnAliases());
        };
      }
    };
  }

  /** Names an item whose columns get their names from the query itself. */
  private String computed(String wanted, FromClause.Item item) {
    String alias = alias(wanted);
    item.ranges()
        .getFirst()
        .attributes()
        .forEach(each -> columns.put(each, () -> out.name(alias).add(".").name(each.name())));
    return alias;
  }

  private Runnable stored(String wanted, FromClause.Item item) {
    String alias = alias(wanted);
    if (item.visible().isEmpty()) {
      throw SqlException.unsupported("a view of a table without columns");
    }
    for (Names.Attribute each : item.visible()) {
      columns.put(
          each,
          () -> {
            if (each.hidden()) {
              throw SqlException.unsupported("the column " + each.name() + " in a view");
            }
            out.name(alias)
                .add(".")
                .add(
                    new ViewPart.SourceColumn(
                        origin(each).table().value(),
                        origin(each).column(),
                        ViewType.of(each.column().type())));
          });
    }
    return () ->
        out.add(new ViewPart.Source(origin(item.visible().getFirst()).table().value()))
            .add(new ViewPart.Alias(alias));
  }

  private static ResultColumn.Origin origin(Names.Attribute attribute) {
    return Objects.requireNonNull(attribute.column().origin());
  }

  private String alias(String wanted) {
    String alias = wanted;
    for (int n = 1; !aliases.add(alias); n++) {
      String suffix = "_" + n;
      alias = Identifiers.clip(wanted, Identifiers.MAX_BYTES - suffix.length()) + suffix;
    }
    return alias;
  }

  private Runnable join(Query.Join join, FromClause from, Names around, Names lateral) {
    FromClause.Item whole = from.bound(join);
    FromClause.Item left = from.bound(join.left());
    FromClause.Item right = from.bound(join.right());
    Runnable first = source(join.left(), from, around, lateral);
    Runnable second =
        source(join.right(), from, around, lateral.inner().add(left.ranges(), left.visible()));
    List<Runnable> conditions = new ArrayList<>();
    for (String name : FromClause.sharedNames(join, left, right)) {
      Names.Attribute one = FromClause.usingColumn(left, name, "left");
      Names.Attribute other = FromClause.usingColumn(right, name, "right");
      Names.Attribute merged = whole.visible().get(conditions.size());
      columns.put(merged, () -> merged(join.side(), merged.value(), one, other, terms(around)));
      conditions.add(() -> {
        column(one);
        out.add(" = ");
        column(other);
      });
    }
    Term on = join.on();
    if (on != null) {
      conditions.add(() -> terms(around.inner().add(whole.ranges(), whole.visible())).write(on));
    }
    boolean inner = join.side() == Query.JoinSide.INNER;
    if (conditions.isEmpty() && !inner) {
      conditions.add(() -> out.add("true"));
    }
    return () -> {
      first.run();
      out.add(
          conditions.isEmpty() ? " CROSS JOIN " : inner ? " JOIN " : " " + join.side() + " JOIN ");
      if (join.right() instanceof Query.Join) {
        out.parenthesized(second);
      } else {
        second.run();
      }
      out.list(" ON ", " AND ", conditions, Runnable::run);
    };
  }

  /** Writes the one column that a pair of USING becomes. */
  private void merged(
      Query.JoinSide side,
      Expr value,
      Names.Attribute left,
      Names.Attribute right,
      TermSpelling terms) {
    Consumer<Names.Attribute> converted =
        each -> {
          if (each.value().type().equals(value.type())) {
            column(each);
          } else {
            out.add("CAST(");
            column(each);
            terms.endCast(Parser.parseType(value.type().sqlName()));
          }
        };
    if (side == Query.JoinSide.FULL) {
      out.list("coalesce(", List.of(left, right), converted);
      out.add(")");
    } else {
      converted.accept(side == Query.JoinSide.RIGHT || value.equals(right.value()) ? right : left);
    }
  }
}
