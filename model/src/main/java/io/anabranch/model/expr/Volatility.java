package io.anabranch.model.expr;

/** What an expression's value can depend on besides its inputs, from least to most. */
public enum Volatility {
  /** Nothing. */
  IMMUTABLE,
  /** The {@link Environment}. */
  STABLE,
  /** Chance, or the running clock. */
  VOLATILE
}
