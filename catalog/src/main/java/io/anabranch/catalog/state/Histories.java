package io.anabranch.catalog.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The ids under which this catalog has counted, oldest first. */
public record Histories(List<Span> spans) {
  /** The counts from the first up to the next span's. */
  public record Span(long firstCount, HistoryId id) {}

  static final Histories NONE = new Histories(List.of());

  /** One for each leader that counted. An order from before them all passes for this catalog's. */
  private static final int KEPT = 4_096;

  boolean endsWith(HistoryId id) {
    return !spans.isEmpty() && spans.getLast().id().equals(id);
  }

  Histories then(Span next) {
    return new Histories(
        Stream.concat(spans.stream().skip(spans.size() < KEPT ? 0 : 1), Stream.of(next)).toList());
  }

  /** Returns whether an order has the id under which its count was reached here. */
  boolean fits(long order) {
    return spans.reversed().stream()
        .filter(span -> span.firstCount() <= HistoryId.countOf(order))
        .findFirst()
        .map(span -> HistoryId.of(order).equals(Optional.of(span.id())))
        .orElse(true);
  }
}
