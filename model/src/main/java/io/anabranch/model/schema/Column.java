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
 * @param formerScale that of an identity which it has lost, unless it was a serial's
 */
public record Column(
    ColumnId id,
    String name,
    Type type,
    boolean notNull,
    @Nullable Expr defaultValue,
    @Nullable Expr generated,
    @Nullable Identity identity,
    @Nullable Domain domain,
    @Nullable Scale formerScale) {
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

  public Column(
      ColumnId id,
      String name,
      Type type,
      boolean notNull,
      @Nullable Expr defaultValue,
      @Nullable Expr generated,
      @Nullable Identity identity,
      @Nullable Domain domain) {
    this(id, name, type, notNull, defaultValue, generated, identity, domain, null);
  }

  /**
   * What the positions of a column's counter stand for. It stays for the column's life, so that no
   * later identity, and no revert of one, moves the values that are left.
   */
  public record Scale(long origin, long unit) {
    public static final Scale SERIAL = new Scale(1, 1);

    /** Returns the value at a position, or the end of a bigint. */
    public long valueAt(long position) {
      return LongMath.saturatedAdd(origin, LongMath.saturatedMultiply(position, unit));
    }
  }

  /**
   * A serial or identity column. Its counter is named by the column's id.
   *
   * @param sequence its sequence's name, unless that follows from the table's and the column's
   * @param inherited its counter's scale, unless that is its own start and increment
   */
  public record Identity(
      Kind kind, long start, long increment, @Nullable String sequence, @Nullable Scale inherited) {
    public Identity(Kind kind, long start, long increment) {
      this(kind, start, increment, null, null);
    }

    /**
     * Returns the id of the counter for a column's values below its scale's origin. It stands at a
     * value, and is in use only while the column's own counter stands at 0.
     */
    public static long idOfEarly(long column) {
      return column + (1L << 42);
    }

    public Scale scale() {
      return inherited == null ? new Scale(start, increment) : inherited;
    }

    public Identity withScale(Scale scale) {
      return new Identity(
          kind,
          start,
          increment,
          sequence,
          scale.equals(new Scale(start, increment)) ? null : scale);
    }

    public Identity withSequence(@Nullable String name) {
      return new Identity(kind, start, increment, name, inherited);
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
    return new Column(
        newId, name, type, notNull, defaultValue, generated, identity, domain, formerScale);
  }

  public Column withName(String newName) {
    return new Column(
        id, newName, type, notNull, defaultValue, generated, identity, domain, formerScale);
  }

  public Column withType(Type newType) {
    return new Column(
        id, name, newType, notNull, defaultValue, generated, identity, domain, formerScale);
  }

  public Column withNotNull(boolean required) {
    return new Column(
        id, name, type, required, defaultValue, generated, identity, domain, formerScale);
  }

  public Column withDefault(@Nullable Expr value) {
    return new Column(id, name, type, notNull, value, generated, identity, domain, formerScale);
  }

  public Column withGenerated(@Nullable Expr value) {
    return new Column(id, name, type, notNull, defaultValue, value, identity, domain, formerScale);
  }

  public Column withIdentity(@Nullable Identity counter) {
    return new Column(
        id,
        name,
        type,
        notNull,
        defaultValue,
        generated,
        counter,
        domain,
        counter == null ? formerScale : null);
  }

  /** Returns its counter's scale, which outlasts an identity. */
  public Scale scale() {
    return identity != null ? identity.scale() : formerScale != null ? formerScale : Scale.SERIAL;
  }

  /** Returns the column with its counter, or any later one, on that scale. */
  public Column withScale(Scale scale) {
    return identity != null
        ? withIdentity(identity.withScale(scale))
        : new Column(
            id,
            name,
            type,
            notNull,
            defaultValue,
            generated,
            null,
            domain,
            scale.equals(Scale.SERIAL) ? null : scale);
  }

  /** Returns the column with no stored name for its counter's sequence. */
  public Column withoutSequenceName() {
    return identity == null ? this : withIdentity(identity.withSequence(null));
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
        declared == null ? null : declared.withId(0),
        formerScale);
  }

  /** Returns whether a row that names no value gets NULL. */
  public boolean hasNoDefault() {
    return defaultValue == null && identity == null && generated == null;
  }

  /** Returns whether a row that names no value takes one from a counter or a sequence. */
  public boolean isCounted() {
    return identity != null
        || (defaultValue != null && SequenceCalls.usedBy(this).findAny().isPresent());
  }
}
