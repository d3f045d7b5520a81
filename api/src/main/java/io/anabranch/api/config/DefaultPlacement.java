package io.anabranch.api.config;

/** Where new tables go, unless a session or a statement says otherwise. */
public enum DefaultPlacement {
  SHARDED,
  SINGLE
}
