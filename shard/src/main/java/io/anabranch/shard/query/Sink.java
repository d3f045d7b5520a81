package io.anabranch.shard.query;

import io.anabranch.model.expr.Frame;
import io.anabranch.protocol.sql.Tuple;
import java.util.List;

/** Turns the rows that a scan finds into pages of results. */
interface Sink {
  /** Takes the frame's row. Returns false if no later row can be part of the result. */
  boolean add(Frame frame);

  /** Returns whether there is a page to take although the scan has not ended. */
  boolean full();

  /** Removes the next page's results, which may be none until the scan has ended. */
  List<Tuple> take(boolean ended);

  boolean isEmpty();
}
