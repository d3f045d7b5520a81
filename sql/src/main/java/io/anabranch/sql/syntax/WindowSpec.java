package io.anabranch.sql.syntax;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What follows OVER.
 *
 * @param base the named window that it starts from
 */
public record WindowSpec(
    @Nullable String base,
    List<Term> partitionBy,
    List<Query.SortKey> orderBy,
    @Nullable Frame frame) {
  /** Where an end of a frame lies, from first to last. */
  public enum Side {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /** One end of a frame, so many rows to that side. */
  public record Edge(Side side, Term offset) {
    public Edge(Side side) {
      this(side, new Term.Numeral("0"));
    }
  }

  /**
   * A frame. By peers, as with RANGE and GROUPS, the current row stands for all that sort alike.
   */
  public record Frame(boolean byPeers, Edge start, Edge end) {
    public static final Frame DEFAULT =
        new Frame(true, new Edge(Side.UNBOUNDED_PRECEDING), new Edge(Side.CURRENT_ROW));
  }

  public static WindowSpec named(String name) {
    return new WindowSpec(name, List.of(), List.of(), null);
  }

  public Stream<Term> terms() {
    return Streams.concat(
        partitionBy.stream(),
        orderBy.stream().map(Query.SortKey::value),
        frame == null ? Stream.empty() : Stream.of(frame.start().offset(), frame.end().offset()));
  }
}
