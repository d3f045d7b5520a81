package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.TableId;
import io.anabranch.query.algebra.CommonQuery;
import io.anabranch.query.algebra.Node;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the queries and writes of WITH, and gives them their names. */
public final class WithClause {
  private final Names names;
  private final Binding binding;
  private final List<CommonQuery> correlated = new ArrayList<>();
  private final Set<TableId> written = new HashSet<>();

  /** Whether a query is read: by the statement, by a write, or by another query that is read. */
  private static final class Demand {
    private final Set<Demand> sources = new HashSet<>();
    private boolean read;

    void markRead() {
      if (!read) {
        read = true;
        sources.forEach(Demand::markRead);
      }
    }
  }

  /** That of the query which is being bound, if any. */
  private @Nullable Demand reader;

  /**
   * Binds the WITH of a write, whose RETURNING may read its queries after the rows have changed.
   */
  public WithClause(Write.With with, Names names) {
    this(
        with.commons(),
        names,
        with.write().returning().stream()
            .anyMatch(output -> output.value().contains(Term.Subquery.class::isInstance)));
  }

  WithClause(List<Query.Common> commons, Names names, boolean readAfterWrite) {
    this.names = names;
    this.binding = names.binding();
    Set<String> taken = new HashSet<>();
    for (Query.Common common : commons) {
      if (!taken.add(common.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name \"" + common.name() + "\" specified more than once");
      }
      if (common.recursive()) {
        names.define(
            common.name(),
            () -> {
              throw SqlException.unsupported(
                  "this mention of \"" + common.name() + "\" before its definition ends");
            });
      }
    }
    for (int i = 0; i < commons.size(); i++) {
      Query.Common common = commons.get(i);
      if (common.body() instanceof Write.OfTable write) {
        write(common, write);
      } else if (common.body() instanceof Query text) {
        query(
            common,
            text,
            readAfterWrite
                || commons.subList(i, commons.size()).stream()
                    .anyMatch(later -> later.body() instanceof Write));
      } else {
        throw SqlException.unsupported("a write in WITH that has a WITH of its own");
      }
    }
  }

  /** Binds the statement that the clause belongs to. */
  public <T> T around(Supplier<T> statement) {
    return written.isEmpty() ? statement.get() : binding.afterWritesTo(written, statement);
  }

  BoundQuery aroundQuery(Supplier<BoundQuery> body) {
    BoundQuery query = around(body);
    return correlated.isEmpty()
        ? query
        : new BoundQuery(query.columns(), new Node.With(query.node(), correlated));
  }

  private void query(Query.Common common, Query text, boolean beforeWrite) {
    var demand = new Demand();
    reader = demand;
    BoundQuery query =
        around(() ->
                common.recursive()
                    ? SetOperations.bindRecursive(common, text, names.inner())
                    : QueryBinder.bind(text, names.inner(), List.of()))
            .renamed(common.columns(), binding.positions());
    reader = null;
    if (beforeWrite) {
      define(common, demand, binding.database().computedFirst(query, () -> demand.read));
      return;
    }
    var shared = new CommonQuery(common.name(), query.node(), common.materialized());
    if (!binding.variables().free(query.node()).isEmpty()) {
      correlated.add(shared);
    }
    names.define(
        common.name(),
        () -> {
          mention(demand);
          return new BoundQuery(query.columns(), shared.mention(binding.slots()));
        });
  }

  private void write(Query.Common common, Write.OfTable write) {
    if (!names.isOutermost()) {
      throw SqlException.unsupported("a write in a WITH that is not at the top level");
    }
    define(common, new Demand(), around(() -> binding.database().write(write, names.inner())));
    written.addAll(binding.database().changedBy(write));
  }

  private void mention(Demand source) {
    if (reader == null) {
      source.markRead();
    } else {
      reader.sources.add(source);
    }
  }

  private void define(Query.Common common, Demand demand, Listing rows) {
    names.define(
        common.name(),
        () -> {
          mention(demand);
          if (rows.columns().isEmpty()) {
            throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "WITH query \"" + common.name() + "\" does not have a RETURNING clause");
          }
          return rows.bound("WITH query " + common.name(), List.of(), binding.slots())
              .renamed(common.columns(), binding.positions());
        });
  }
}
