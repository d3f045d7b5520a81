package io.anabranch.model.schema;

import com.google.common.math.LongMath;
import io.anabranch.base.WireTag;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param generated the expression of a stored generated column, over the same table
 * @param domain the one that it was declared with, without its id
 */
public record Column(
    ColumnId id,
    String name,
    Type type,
    boolean notNull,
    @Nullable Expr defaultValue,
    @Nullable Expr generated,
    @Nullable Identity identity,
    @Nullable Domain domain) {
  public Column(
      ColumnId id,
      String name,
      Type type,
      boolean notNull,
      @Nullable Expr defaultValue,
      @Nullable Expr generated,
      @Nullable Identity identity) {
    this(id, name, type, notNull, defaultValue, generated, identity, null);
  }

  /**
   * A serial or identity column. Its counter is named by the column's id.
   *
   * @param sequence its sequence's name, unless that follows from the table's and the column's
   */
  public record Identity(
      Kind kind,
      long start,
      long increment,
      @Nullable String sequence,
      @Nullable Boolean countsAsSerial) {
    public Identity(Kind kind, long start, long increment) {
      this(kind, start, increment, null, null);
    }

    /**
     * Returns the same identity for a column that has counted as a serial. Its counter keeps that
     * meaning, so that neither the change nor its revert moves the values that are left.
     */
    public Identity afterSerial() {
      return start < 1 || increment < 1 || (start == 1 && increment == 1)
          ? this
          : new Identity(kind, start, increment, sequence, true);
    }

    /** Returns the value at a position of its counter, or the end of a bigint. */
    public long valueAt(long position) {
      return countsAsSerial != null
          ? LongMath.saturatedAdd(position, 1)
          : LongMath.saturatedAdd(start, LongMath.saturatedMultiply(position, increment));
    }

    public boolean readsAsSerial() {
      return countsAsSerial != null || (start == 1 && increment == 1);
    }

    public Identity withSequence(String name) {
      return new Identity(kind, start, increment, name, countsAsSerial);
    }

    /** How the column was declared. */
    public enum Kind {
      @WireTag(0x6e22fd)
      SERIAL,
      @WireTag(0x094f3d)
      BY_DEFAULT,
      @WireTag(0x15dee4)
      ALWAYS
    }
  }

  public Expr.ColumnRef reference() {
    return new Expr.ColumnRef(type, id);
  }

  /** Returns the last value of a serial or identity column, which is its integer type's largest. */
  public long largestCount() {
    return Sequence.largest(type);
  }

  public Column withId(ColumnId newId) {
    return new Column(newId, name, type, notNull, defaultValue, generated, identity, domain);
  }

  public Column withName(String newName) {
    return new Column(id, newName, type, notNull, defaultValue, generated, identity, domain);
  }

  public Column withType(Type newType) {
    return new Column(id, name, newType, notNull, defaultValue, generated, identity, domain);
  }

  public Column withNotNull(boolean required) {
    return new Column(id, name, type, required, defaultValue, generated, identity, domain);
  }

  public Column withDefault(@Nullable Expr value) {
    return new Column(id, name, type, notNull, value, generated, identity, domain);
  }

  public Column withGenerated(@Nullable Expr value) {
    return new Column(id, name, type, notNull, defaultValue, value, identity, domain);
  }

  public Column withIdentity(@Nullable Identity counter) {
    return new Column(id, name, type, notNull, defaultValue, generated, counter, domain);
  }

  public Column withDomain(@Nullable Domain declared) {
    return new Column(
        id,
        name,
        type,
        notNull,
        defaultValue,
        generated,
        identity,
        declared == null ? null : declared.withId(0));
  }

  /** Returns whether a row that names no value takes one from a counter or a sequence. */
  public boolean isCounted() {
    return identity != null
        || (defaultValue != null && SequenceCalls.usedBy(this).findAny().isPresent());
  }
}
