package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Frame;
import io.anabranch.protocol.sql.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Passes results on in the order of the scan. */
final class StreamingSink implements Sink {
  private final BiFunction<Frame, Bytes, Tuple> result;
  private final int pageBytes;
  private long wanted;
  private List<Tuple> page = new ArrayList<>();
  private long bytes;

  StreamingSink(BiFunction<Frame, Bytes, Tuple> result, long wanted, int pageBytes) {
    this.result = result;
    this.wanted = wanted;
    this.pageBytes = pageBytes;
  }

  @Override
  public boolean add(Frame frame, Bytes row) {
    Tuple tuple = result.apply(frame, row);
    page.add(tuple);
    bytes += tuple.weight();
    return --wanted > 0;
  }

  @Override
  public boolean full() {
    return bytes >= pageBytes;
  }

  @Override
  public List<Tuple> take(boolean ended) {
    List<Tuple> taken = page;
    page = new ArrayList<>();
    bytes = 0;
    return taken;
  }

  @Override
  public boolean isEmpty() {
    return page.isEmpty();
  }
}
