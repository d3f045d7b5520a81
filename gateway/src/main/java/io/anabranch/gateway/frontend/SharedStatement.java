package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.copy.CopyOut;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.plan.Planner;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement and its newest plan, which every session of one database may use. */
final class SharedStatement {
  private final Parsed parsed;
  private final List<@Nullable Type> declaredTypes;
  private volatile @Nullable Planned planned;

  /** A null type, or one that is left out, is inferred. */
  SharedStatement(Parsed parsed, List<@Nullable Type> declaredTypes) {
    this.parsed = parsed;
    this.declaredTypes = new ArrayList<>(declaredTypes);
    while (this.declaredTypes.size() < parsed.parameterCount()) {
      this.declaredTypes.add(null);
    }
  }

  Parsed parsed() {
    return parsed;
  }

  Statement statement() {
    return parsed.statement();
  }

  List<@Nullable Type> declaredTypes() {
    return declaredTypes;
  }

  /**
   * Returns whether the statement has a plan, as opposed to being carried out by the session
   * itself.
   */
  boolean isPlanned() {
    return switch (statement()) {
      case Query _,
          Write _,
          Copy.QueryOut _,
          Copy.TableOut _,
          SessionStatement.Explain _,
          SessionStatement.Show _ ->
          true;
      default -> false;
    };
  }

  /**
   * Plans on the cached schema. If that fails, the schema may be behind, so it is read again first.
   */
  Planned plan(Session session) {
    Schema cached = session.database().schema();
    try {
      return planOn(cached, session);
    } catch (SqlException e) {
      if (e.state() == SqlState.UNDEFINED_TABLE || e.state() == SqlState.UNDEFINED_COLUMN) {
        session.work().requireNoDdl();
      }
      Schema newest = session.database().refreshSchema();
      if (newest.version() == cached.version()) {
        throw e;
      }
      return planOn(newest, session);
    }
  }

  Planned planOn(Schema schema, Session session) {
    Planned known = planned;
    if (known == null || known.schemaVersion() < schema.version()) {
      int shardCount = session.services().cluster().shardCount();
      known =
          switch (statement()) {
            case Copy.QueryOut copy ->
                Planner.plan(copy.query(), declaredTypes, schema, shardCount);
            case Copy.TableOut copy ->
                Planner.plan(CopyOut.query(copy, schema), declaredTypes, schema, shardCount);
            default -> Planner.plan(statement(), declaredTypes, schema, shardCount);
          };
      planned = known;
    }
    return known;
  }
}
