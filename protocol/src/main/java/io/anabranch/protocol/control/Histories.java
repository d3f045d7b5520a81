package io.anabranch.protocol.control;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The ids under which a catalog has counted, oldest first. */
public record Histories(List<Span> spans) {
  /** The counts from the first up to the next span's. */
  public record Span(long firstCount, HistoryId id) {}

  public static final Histories NONE = new Histories(List.of());

  /** One for each leader that counted. An order from before them all passes for its own. */
  private static final int KEPT = 4_096;

  public boolean endsWith(HistoryId id) {
    return !spans.isEmpty() && spans.getLast().id().equals(id);
  }

  public Histories then(Span next) {
    return new Histories(
        Stream.concat(spans.stream().skip(spans.size() < KEPT ? 0 : 1), Stream.of(next)).toList());
  }

  /** Returns whether an order may be of these, as is any that an earlier release gave. */
  public boolean mayHaveGiven(long order) {
    return HistoryId.of(order).isEmpty() || fits(order);
  }

  /** Returns whether an order has the id under which its count was reached here. */
  public boolean fits(long order) {
    return spans.reversed().stream()
        .filter(span -> span.firstCount() <= HistoryId.countOf(order))
        .findFirst()
        .map(span -> HistoryId.of(order).equals(Optional.of(span.id())))
        .orElse(true);
  }
}
