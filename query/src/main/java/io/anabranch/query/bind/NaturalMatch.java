package io.anabranch.query.bind;

import io.anabranch.sql.syntax.Query;
import java.util.Objects;

/** Two columns that a NATURAL JOIN compares, which the schema decides and its text does not. */
public record NaturalMatch(Query.Join join, ResultColumn left, ResultColumn right) {
  /** Returns whether the same join has this match on another schema, perhaps renamed. */
  public boolean isSameAs(NaturalMatch other) {
    return join.equals(other.join)
        && (left.name().equals(other.left.name())
            || (Objects.equals(left.place(), other.left.place())
                && Objects.equals(right.place(), other.right.place())));
  }
}
