package io.anabranch.api.config;

/** A mistake in a cluster's set-up, in words that say what to change. */
public final class ConfigException extends IllegalArgumentException {
  public ConfigException(String message) {
    super(message);
  }
}
