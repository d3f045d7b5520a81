package io.anabranch.sql.syntax;

/** One statement as written. */
public sealed interface Statement permits Query, Write, Copy, SessionStatement, Ddl {}
