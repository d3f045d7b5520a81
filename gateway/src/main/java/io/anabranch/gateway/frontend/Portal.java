package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.query.bind.Positions;
import io.anabranch.query.bind.ResultColumn;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and once it has started, the rows that are still to be sent. */
final class Portal implements AutoCloseable {
  /**
   * A statement that has run as far as its first row. Its rows have the given columns, or there are
   * none.
   */
  record Started(Outcome outcome, @Nullable List<ResultColumn> columns, Positions positions) {
    Started(Outcome outcome) {
      this(outcome, null, new Positions());
    }
  }

  /** A portal moves down this list only. All but the first have freed their rows. */
  enum State {
    OPEN,
    /** It ran to its end. A query gives no more rows, and anything else cannot be run again. */
    FINISHED,
    /** Its own statement failed. */
    FAILED,
    /** The transaction or savepoint that made it has failed, and will take it along. */
    ABORTED
  }

  final PreparedStatement statement;
  final SentParameters parameters;
  final Formats resultFormats;
  private State state = State.OPEN;
  private @Nullable String written;
  private boolean cursor;
  private boolean held;
  private boolean executed;
  private @Nullable Started started;
  private @Nullable SqlException postponed;

  Portal(PreparedStatement statement, SentParameters parameters, Formats resultFormats) {
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
  }

  /** Gives it its own text, since a statement that is shared by its shape has its first user's. */
  Portal writtenAs(String text) {
    written = text;
    return this;
  }

  /** Returns the statement as this session sent it. */
  String text() {
    return written != null ? written : Objects.requireNonNull(statement.shared).parsed().text();
  }

  /**
   * Returns the statement with the parameter types that the client went by, where the present
   * schema would infer others. If it cannot be planned with those, the values are converted
   * instead.
   */
  SharedStatement typedStatement(Session session) {
    SharedStatement shared = statement.runIn(session.settings().zone());
    if (!parameters.anyTyped()) {
      return shared;
    }
    Planned plan = shared.plan(session);
    parameters.requireSameZone(plan, statement.zones, session);
    Optional<SharedStatement> kept =
        parameters.typesToKeep(plan, shared.declaredTypes()).map(shared::withTypes);
    try {
      kept.ifPresent(retyped -> retyped.planOn(session.schema(), session));
      return kept.orElse(shared);
    } catch (SqlException _) {
      return shared;
    }
  }

  /** Plans the {@link #typedStatement}, whatever the lengths of its arrays. */
  Planned plan(Session session) {
    return statement.keepingTypes(_ -> typedStatement(session).plan(session));
  }

  /** Notes, before it starts, that other statements may run before its last row is fetched. */
  void noteCursor() {
    cursor = true;
  }

  /** Returns whether the client executes it for the first time. */
  boolean noteExecute() {
    boolean first = !executed;
    executed = true;
    return first;
  }

  boolean isCursor() {
    return cursor;
  }

  /** Lets it outlive the commit of its transaction. */
  void hold() {
    held = true;
  }

  boolean isHeld() {
    return held;
  }

  static SqlException cannotRun() {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run again");
  }

  State state() {
    return state;
  }

  /** Returns the columns of a statement that has started and gives rows. */
  @Nullable List<ResultColumn> columns() {
    return started == null ? null : started.columns();
  }

  /** Returns the columns to tell the client, of a statement that has started and gives rows. */
  List<ResultColumn> describe() {
    Started known = Objects.requireNonNull(started);
    List<ResultColumn> columns = Objects.requireNonNull(known.columns());
    // One FETCH may serve cursors with different columns.
    return Objects.requireNonNull(statement.shared).isPlanned()
        ? statement.describe(columns, known.positions())
        : columns;
  }

  /** Starts the statement, unless that has been done. */
  Started start(Supplier<Started> starter) {
    if (postponed != null) {
      throw postponed;
    }
    if (started == null) {
      started = starter.get();
    }
    return started;
  }

  /** Does some of the statement's work before the client asks, and keeps a bad value for then. */
  void workAhead(Runnable work) {
    try {
      work.run();
    } catch (SqlException e) {
      postponed = e;
      if (!PlanRunner.isAboutValues(e)) {
        throw e;
      }
    }
  }

  /** Makes sure that the remaining rows show nothing of a write that is about to run. */
  void shieldFromWrite() {
    if (state == State.OPEN
        && started != null
        && started.outcome().rows() instanceof LateRows rows) {
      workAhead(rows::computeAll);
    }
  }

  void end(State how) {
    boolean wasOpen = state == State.OPEN;
    if (how.compareTo(state) > 0) {
      state = how;
    }
    if (wasOpen && started != null) {
      started.outcome().rows().close();
    }
  }

  @Override
  public void close() {
    end(State.FINISHED);
  }
}
