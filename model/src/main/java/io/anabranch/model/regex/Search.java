package io.anabranch.model.regex;

import org.jspecify.annotations.Nullable;

/** Finds the matches of one regular expression in one text. */
public interface Search {
  /** Moves to the first match that starts at or after a place, and returns whether there is one. */
  boolean find(int from);

  int start();

  int end();

  int groupCount();

  /** Returns what a group took of the match, or null if it took no part. Group 0 is the match. */
  @Nullable String group(int number);
}
