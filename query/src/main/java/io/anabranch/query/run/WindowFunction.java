package io.anabranch.query.run;

/** What is computed over a window. */
public sealed interface WindowFunction {
  /** An aggregate of the frame. */
  record Folded(Fold fold) implements WindowFunction {}

  /** The functions that exist only over a window. */
  enum BuiltIn implements WindowFunction {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE
  }
}
