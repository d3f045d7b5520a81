package io.anabranch.model.schema;

import io.anabranch.base.WireTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key, as its child table holds it. A {@link Reference} joins it with both its tables.
 *
 * @param referenced for each of the columns, the parent's column that it must match
 * @param setOnDelete the only columns that a delete's SET NULL or SET DEFAULT sets, if it names any
 * @param valid false if only the rows written since it was added must have a parent
 * @param remade the id that it would have had, had a new type of its column made it anew as in
 *     PostgreSQL; null if that has not changed its turn
 */
public record ForeignKey(
    long id,
    String name,
    List<ColumnId> columns,
    TableId parent,
    List<ColumnId> referenced,
    List<ColumnId> setOnDelete,
    Options options,
    boolean valid,
    @Nullable Long remade) {

  /** What becomes of the children of a row that is deleted, or whose key changes. */
  public enum Action {
    @WireTag(1)
    NO_ACTION,
    @WireTag(2)
    RESTRICT,
    @WireTag(3)
    CASCADE,
    @WireTag(4)
    SET_NULL,
    @WireTag(5)
    SET_DEFAULT;

    public boolean writes() {
      return this != NO_ACTION && this != RESTRICT;
    }

    public String sql() {
      return name().replace('_', ' ');
    }
  }

  /** Whether a key may be checked as late as the commit, and whether it is by default. */
  public enum Timing {
    @WireTag(1)
    NOT_DEFERRABLE("NOT DEFERRABLE"),
    @WireTag(2)
    INITIALLY_IMMEDIATE("DEFERRABLE"),
    @WireTag(3)
    INITIALLY_DEFERRED("DEFERRABLE INITIALLY DEFERRED");

    private final String sql;

    Timing(String sql) {
      this.sql = sql;
    }

    public String sql() {
      return sql;
    }
  }

  /**
   * How a key is enforced.
   *
   * @param matchFull whether all of its columns must be NULL, or none
   */
  public record Options(boolean matchFull, Action onUpdate, Action onDelete, Timing timing) {}

  /** Returns its place in the order in which keys act, lowest first. */
  public long turn() {
    return remade == null ? id : remade;
  }

  public ForeignKey remadeAs(@Nullable Long turn) {
    return new ForeignKey(id, name, columns, parent, referenced, setOnDelete, options, valid, turn);
  }

  public boolean isDeferrable() {
    return options.timing() != Timing.NOT_DEFERRABLE;
  }

  public boolean isInitiallyDeferred() {
    return options.timing() == Timing.INITIALLY_DEFERRED;
  }

  public ForeignKey withId(long newId) {
    return new ForeignKey(
        newId, name, columns, parent, referenced, setOnDelete, options, valid, remade);
  }

  public ForeignKey withName(String newName) {
    return new ForeignKey(
        id, newName, columns, parent, referenced, setOnDelete, options, valid, remade);
  }

  public ForeignKey withValidity(boolean isValid) {
    return new ForeignKey(
        id, name, columns, parent, referenced, setOnDelete, options, isValid, remade);
  }

  public ForeignKey withTiming(Timing timing) {
    var timed = new Options(options.matchFull(), options.onUpdate(), options.onDelete(), timing);
    return new ForeignKey(id, name, columns, parent, referenced, setOnDelete, timed, valid, remade);
  }
}
