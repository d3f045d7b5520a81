package io.anabranch.shard.query;

import io.anabranch.model.expr.Frame;
import io.anabranch.protocol.sql.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Passes results on in the order of the scan. */
final class StreamingSink implements Sink {
  private final Function<Frame, Tuple> result;
  private final int pageBytes;
  private long wanted;
  private List<Tuple> page = new ArrayList<>();
  private long bytes;

  StreamingSink(Function<Frame, Tuple> result, long wanted, int pageBytes) {
    this.result = result;
    this.wanted = wanted;
    this.pageBytes = pageBytes;
  }

  @Override
  public boolean add(Frame frame) {
    Tuple tuple = result.apply(frame);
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
