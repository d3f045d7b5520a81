package io.anabranch.sql.syntax;

/** One statement as written. */
public sealed interface Statement permits Query, Write, Copy, SessionStatement, Ddl {
  /** Returns whether it is an INSERT, an UPDATE, a DELETE or a TRUNCATE, or has one in its WITH. */
  default boolean writes() {
    return this instanceof Write;
  }
}
