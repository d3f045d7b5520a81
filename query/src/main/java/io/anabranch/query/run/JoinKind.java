package io.anabranch.query.run;

/** What a join gives for a left row and its matches. */
public enum JoinKind {
  INNER,
  LEFT,
  FULL,
  /** The left row alone, if it has a match. */
  SEMI,
  /** The left row alone, if it has none. */
  ANTI,
  /** Like INNER, with the right side run anew for each row, as a function in a select list is. */
  EXPAND;

  public boolean showsRight() {
    return this != SEMI && this != ANTI;
  }
}
