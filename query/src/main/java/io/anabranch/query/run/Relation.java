package io.anabranch.query.run;

/** A planned query or table: it can give its rows to any execution. */
public interface Relation {
  RowSource open(Execution execution);
}
