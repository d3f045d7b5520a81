package io.anabranch.gateway.exec;

/** A planned query or table: it can give its rows to any execution. */
public interface Relation {
  RowSource open(Execution execution);

  /** A relation whose rows are in memory anyway, so that keeping them costs nothing. */
  interface Resident extends Relation {}
}
