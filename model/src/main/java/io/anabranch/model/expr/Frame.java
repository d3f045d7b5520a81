package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowView;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.PrintedLengths;
import io.anabranch.model.type.Zone;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What expressions are evaluated against: a row, parameters and a session. For one thread. */
public final class Frame {
  private static final RandomGenerator SECURE = new SecureRandom();
  private static final @Nullable Object[] NO_INPUTS = {};

  /** A value of so few steps is short however it is escaped. */
  private static final long FEW_STEPS = 20_000;

  private final RowView view;
  private final List<? extends @Nullable Object> parameters;
  private @Nullable Environment zoned;
  private Zone zone = Zone.UTC;
  Environment environment;
  @Nullable RandomGenerator seeded;

  @Nullable Object[] inputs = NO_INPUTS;
  boolean wasNull;
  private @Nullable Steps steps;

  /**
   * Counts for the {@link Expr.Bounded} parts of a row's expressions, if nothing counts for all.
   */
  private @Nullable Steps ofBoundedParts;

  public Frame(Layout layout) {
    this(layout, List.of(), Environment.DEFAULT);
  }

  public Frame(
      Layout layout, List<? extends @Nullable Object> parameters, Environment environment) {
    view = new RowView(layout);
    this.parameters = parameters;
    this.environment = environment;
  }

  /** Counts the work of whatever is evaluated against this frame. */
  public Frame counting(Steps counter) {
    steps = counter;
    return this;
  }

  /** Returns whether the present row has been counted, and was costly. */
  public boolean wasCostly() {
    return steps != null && steps.areMany();
  }

  public Frame row(Bytes row) {
    return row(row.array(), 0, row.length());
  }

  /** Moves to a stored row, whose bytes must stay unchanged while it is the current one. */
  public Frame row(byte[] row, int from, int length) {
    view.wrap(row, from, length);
    beginRow();
    return this;
  }

  /** Starts the count afresh, for a caller that moves the {@link #view} itself. */
  public void beginRow() {
    Steps counter = steps != null ? steps : ofBoundedParts;
    if (counter != null) {
      counter.beginRow();
    }
  }

  public List<? extends @Nullable Object> parameters() {
    return parameters;
  }

  public RowView view() {
    return view;
  }

  /** Returns whether the last {@link Evaluator#evaluateLong} gave NULL. */
  public boolean wasNull() {
    return wasNull;
  }

  @Nullable Steps steps() {
    return steps;
  }

  void take(long count) {
    if (steps != null) {
      steps.take(count);
    }
  }

  /** Counts the work of reading or making a value, and returns the value. */
  @Nullable Object counted(@Nullable Object value) {
    if (steps != null) {
      steps.take(Steps.of(value));
    }
    return value;
  }

  /**
   * Lets the checks keep pace with the work on an array's element, which its array's count may not
   * show.
   */
  void passElement(@Nullable Object element) {
    if (steps != null) {
      steps.takeUnbounded(Steps.of(element));
    }
  }

  void pass(long count) {
    if (steps != null) {
      steps.takeUnbounded(count);
    }
  }

  /** Counts it too, and its room until {@link #releaseTo}. */
  @Nullable Object held(@Nullable Object value) {
    if (steps != null) {
      long count = Steps.of(value);
      steps.take(count);
      hold(Steps.charactersOf(value, count));
    }
    return value;
  }

  /** Evaluates a node while an earlier value is kept. */
  @Nullable Object keeping(@Nullable Object value, Node node) {
    long earlier = heldSoFar();
    try {
      held(value);
      return node.value(this);
    } finally {
      releaseTo(earlier);
    }
  }

  void hold(long characters) {
    if (steps != null) {
      steps.hold(characters);
    }
  }

  /** Takes room until {@link #releaseTo} for a text that is being made. */
  void makeRoom(long characters) {
    if (steps != null) {
      steps.makeRoom(characters);
    }
  }

  /** Does the same for the text of a jsonb value or an array. */
  void makeRoomToPrint(@Nullable Object value) {
    if (steps != null && Steps.of(value) > FEW_STEPS) {
      steps.makeRoom(PrintedLengths.of(value));
    }
  }

  /** Takes room for a row that is being made of the results, or gives it back for 0. */
  public void makeRoomForRow(long bytes) {
    if (steps != null) {
      steps.makeRoomForRow(bytes);
    }
  }

  long heldSoFar() {
    return steps == null ? 0 : steps.held();
  }

  void releaseTo(long earlier) {
    if (steps != null) {
      steps.releaseTo(earlier);
    }
  }

  /** Evaluates a node with its work counted, whether or not other work is. */
  @Nullable Object bounded(Node node) {
    if (steps != null) {
      return node.value(this);
    }
    if (ofBoundedParts == null) {
      ofBoundedParts = Steps.boundedForEachRow();
    }
    steps = ofBoundedParts;
    try {
      return node.value(this);
    } finally {
      steps = null;
    }
  }

  @Nullable Object parameter(int index) {
    return parameters.get(index);
  }

  /** Looks the zone up once for all rows. */
  Zone zone() {
    if (!environment.equals(zoned)) {
      zone = environment.zone();
      zoned = environment;
    }
    return zone;
  }

  RandomGenerator random() {
    return seeded != null ? seeded : ThreadLocalRandom.current();
  }

  /** Returns numbers that do not follow from earlier ones, as keys and tokens need. */
  RandomGenerator secureRandom() {
    return seeded != null ? seeded : SECURE;
  }

  long clock() {
    return environment.clock();
  }
}
