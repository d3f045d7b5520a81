package io.anabranch.query.run;

/** A relation that finds rows by a whole number without passing the others. */
public interface SearchableRelation extends Relation {
  RowSource having(Execution execution, int column, long value);
}
