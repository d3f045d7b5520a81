package io.anabranch.model.type;

/**
 * A SQL type.
 *
 * @param length the n of varchar(n) and char(n), the precision of numeric or a timestamp, or -1
 * @param scale the scale of numeric(p,s), or -1
 */
public record Type(Kind kind, int length, int scale) {
  /** The families of types. */
  public enum Kind {
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    NUMERIC,
    REAL,
    DOUBLE,
    TEXT,
    VARCHAR,
    CHAR,
    BYTEA,
    UUID,
    DATE,
    TIMESTAMP,
    TIMESTAMPTZ,
    JSONB,
    INTERVAL
  }

  public static Type of(Kind kind) {
    return new Type(kind, -1, -1);
  }
}
