package io.anabranch.gateway.limits;

import java.time.Duration;

/** The sizes past which a gateway refuses. docs/limits.md lists them for users. */
public final class Limits {
  /** One protocol message, which bounds a statement's text and the parameters of one execution. */
  public static final int MESSAGE_BYTES = 32 << 20;

  /** How long a large message waits for the memory that others hold. */
  public static final Duration MESSAGE_WAIT = Duration.ofSeconds(10);

  /** One row in its stored encoding. */
  public static final int ROW_BYTES = 8 << 20;

  public static final int ARRAY_ELEMENTS = 65_535;

  public static final int CONNECTIONS = 4096;

  /** Prepared statements, and portals, of one connection. */
  public static final int NAMED_OBJECTS = 10_000;

  /** The settings that differ from each savepoint of a transaction to the next, together. */
  public static final int SAVED_SETTING_CHARACTERS = 2_000_000;

  public static final Duration AUTHENTICATION_TIME = Duration.ofSeconds(20);

  private Limits() {}
}
