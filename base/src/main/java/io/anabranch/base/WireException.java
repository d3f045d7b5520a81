package io.anabranch.base;

/** Bytes that are damaged, or that a newer version wrote. */
public final class WireException extends RuntimeException {
  WireException(String message) {
    super(message);
  }

  WireException(String message, Throwable cause) {
    super(message, cause);
  }
}
