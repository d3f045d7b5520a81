package io.anabranch.gateway.frontend;

import com.google.common.math.IntMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.copy.CopyOut;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.plan.Planner;
import io.anabranch.gateway.session.Migration;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import io.anabranch.net.tcp.Guest;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.print.ViewSource;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A parsed statement and its newest plan, which every session of one database may use. */
final class SharedStatement {
  /** A plan for a longer array is too large to keep. */
  private static final int LONGEST_KEPT = 256;

  private record Sized(Map<Integer, Integer> capacities, Planned plan) {}

  private final Parsed parsed;
  private final List<@Nullable Type> declaredTypes;
  private final @Nullable Zone literalZone;
  private final KeptPlan<Planned> planned = new KeptPlan<>();
  private final KeptPlan<Sized> sized = new KeptPlan<>();
  private final Metering metering = new Metering();
  private volatile @Nullable SharedStatement retyped;

  /** A null type, or one that is left out, is inferred. */
  SharedStatement(Parsed parsed, List<@Nullable Type> declaredTypes) {
    this(parsed, declaredTypes, null);
  }

  private SharedStatement(
      Parsed parsed, List<@Nullable Type> declaredTypes, @Nullable Zone literalZone) {
    this.literalZone = literalZone;
    this.parsed = parsed;
    this.declaredTypes = new ArrayList<>(declaredTypes);
    while (this.declaredTypes.size() < parsed.parameterCount()) {
      this.declaredTypes.add(null);
    }
  }

  /** Counts a run of it that a client wrote as this text. */
  void count(String text, Session session, boolean isCall, long rows, long nanos) {
    metering.count(this, text, session, isCall, rows, nanos);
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

  /** Returns a statement inside this one, with the same parameters. */
  SharedStatement part(Statement inner) {
    return new SharedStatement(
        new Parsed(inner, parsed.text(), parsed.parameterCount(), parsed.tokens()), declaredTypes);
  }

  /** Returns the same statement with its literals read in a zone, whichever it is run in. */
  SharedStatement withLiteralsIn(Zone zone) {
    return new SharedStatement(parsed, declaredTypes, zone);
  }

  /** Returns the same statement with other declared types. The last one is kept. */
  SharedStatement withTypes(List<@Nullable Type> types) {
    SharedStatement known = retyped;
    if (known == null || !known.declaredTypes.equals(types)) {
      known = new SharedStatement(parsed, types, literalZone);
      retyped = known;
    }
    return known;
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
          SessionStatement.Declare _,
          SessionStatement.Explain _,
          SessionStatement.Show _ ->
          true;
      default -> false;
    };
  }

  /**
   * Plans for a run, in which a shard refuses the plan if it is stale. A write has drawn its serial
   * values by then, so one that is sure to be refused is not sent.
   */
  Planned plan(Session session) {
    return plan(
        session,
        plan ->
            plan.needsNewestSchema() || (plan.writes() && session.confirmation().isBehindOwnDdl()));
  }

  private Planned plan(Session session, Predicate<Planned> goesUnseen) {
    try {
      return session.confirmation().of(schema -> planOn(schema, session), goesUnseen);
    } catch (SqlException e) {
      if ((e.state() == SqlState.UNDEFINED_TABLE || e.state() == SqlState.UNDEFINED_COLUMN)
          && !Migration.makesEditOf(statement(), session)) {
        session.work().requireNoDdl();
      }
      throw e;
    }
  }

  /** Plans on the newest schema, for an answer that no shard will see and could find stale. */
  Planned confirmedPlan(Session session) {
    return plan(session, plan -> plan.usesTables() || plan.needsNewestSchema());
  }

  /** Returns the newest plan that is still kept, without looking at the schema. */
  @Nullable Planned lastPlan() {
    return planned.get();
  }

  Planned planOn(Schema schema, Session session) {
    // Such a plan may use tables that no other session has.
    if (session.work().hasDdl() || Migration.isOn(session)) {
      return make(schema, Map.of(), session);
    }
    Planned known = planned.get();
    if (known == null || known.schemaVersion() < schema.version()) {
      known = make(schema, Map.of(), session);
      planned.set(known, known.heapBytes(), session.databaseId(), schema.version());
    }
    return serves(known, schema, session) ? known : make(schema, Map.of(), session);
  }

  /**
   * Returns a plan that takes arrays of these lengths. The last one is kept and grows by doubling,
   * so that a statement whose lengths vary is seldom planned again.
   */
  Planned planFor(Map<Integer, Integer> lengths, Session session) {
    Schema schema = session.schema();
    boolean shared = !session.work().hasDdl() && !Migration.isOn(session);
    Sized known = shared ? sized.get() : null;
    Map<Integer, Integer> capacities = new HashMap<>(known == null ? Map.of() : known.capacities());
    lengths.forEach((parameter, length) ->
        capacities.merge(
            parameter,
            length > LONGEST_KEPT ? length : IntMath.ceilingPowerOfTwo(Math.max(1, length)),
            Math::max));
    if (known != null
        && known.capacities().equals(capacities)
        && serves(known.plan(), schema, session)) {
      return known.plan();
    }
    Planned plan = make(schema, capacities, session);
    if (shared && capacities.values().stream().allMatch(capacity -> capacity <= LONGEST_KEPT)) {
      sized.set(
          new Sized(capacities, plan), plan.heapBytes(), session.databaseId(), schema.version());
    }
    return plan;
  }

  /** A plan on a newer schema does as well, unless the transaction is held to its snapshot's. */
  private static boolean serves(Planned plan, Schema schema, Session session) {
    return plan.schemaVersion() == schema.version()
        || (plan.schemaVersion() > schema.version()
            && session.isolation().transactionSchema() == null);
  }

  private Planned make(Schema schema, Map<Integer, Integer> arrayCapacities, Session session) {
    if (declaredTypes.stream().noneMatch(DeclaredTypes::isOfEnum)) {
      return make(schema, declaredTypes, arrayCapacities, session);
    }
    Schema visible = session.work().withOwnTypes(schema);
    List<@Nullable Type> types = new ArrayList<>(declaredTypes);
    types.replaceAll(type -> type == null ? null : DeclaredTypes.in(visible, type).orElse(null));
    try {
      return make(schema, types, arrayCapacities, session);
    } catch (SqlException e) {
      // A merge may have given the column another type, and a label is a text that it can read.
      types.replaceAll(type -> DeclaredTypes.isOfEnum(type) ? null : type);
      return make(schema, types, arrayCapacities, session);
    }
  }

  private Planned make(
      Schema schema,
      List<@Nullable Type> types,
      Map<Integer, Integer> arrayCapacities,
      Session session) {
    Guest.stepAside();
    Statement toPlan =
        switch (statement()) {
          case SessionStatement.Declare declare -> declare.query();
          case Copy.QueryOut copy -> copy.query();
          case Copy.TableOut copy ->
              CopyOut.query(
                  copy,
                  session
                      .work()
                      .newTable(copy.table())
                      .orElseGet(() -> Planner.table(schema, copy.table())));
          default -> statement();
        };
    // An edit's plan is never run, and gives only the types of its parameters.
    boolean edits = Migration.makesEditOf(toPlan, session);
    // A plan that sessions share must not keep this one alive.
    Function<RelationName, Optional<Table>> newTables =
        session.work().hasDdl() && !edits ? session.work()::newTable : _ -> Optional.empty();
    Supplier<Planned> planning =
        () ->
            Planner.plan(
                toPlan,
                types,
                arrayCapacities,
                edits ? session.work().visibleSchema() : session.work().withOwnTypes(schema),
                newTables,
                session.work().hasDdl() && !edits ? session.work()::pendingValues : _ -> Map.of(),
                session.work().hasDdl()
                    ? session.work()::view
                    : name -> ViewSource.find(schema, name),
                session.services().cluster().shardCount());
    return Binder.checkedBy(
        session.cancellation()::check,
        literalZone == null ? planning : () -> Typing.readingLiteralsIn(literalZone, planning));
  }
}
