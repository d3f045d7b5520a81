package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Row;
import io.anabranch.checker.history.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A history, with its events sorted by kind. */
final class Events {
  private final Map<Class<?>, List<Event>> byKind;
  private final List<Sighting> sightings = new ArrayList<>();

  /** Rows that one request was given. Those of a write that may not have committed are left out. */
  record Sighting(String database, int connection, Span span, List<Row> rows, Event source) {
    boolean inProduction() {
      return database.equals(Event.PRODUCTION);
    }

    List<Row.Account> accounts() {
      return rows.stream()
          .filter(Row.Account.class::isInstance)
          .map(Row.Account.class::cast)
          .toList();
    }
  }

  Events(List<Event> events) {
    byKind = events.stream().collect(Collectors.groupingBy(Object::getClass));
    for (Event event : events) {
      if (event instanceof Event.Read read) {
        sightings.add(
            new Sighting(read.database(), read.connection(), read.span(), read.rows(), read));
      } else if (event instanceof Event.Write write
          && write.outcome() == Event.Outcome.ACKNOWLEDGED) {
        sightings.add(
            new Sighting(
                Event.PRODUCTION, write.connection(), write.span(), write.returned(), write));
      } else if (event instanceof Event.OwnWrite own
          && own.outcome() == Event.Outcome.ACKNOWLEDGED) {
        sightings.add(new Sighting(own.database(), 0, own.span(), own.returned(), own));
      }
    }
  }

  <T extends Event> List<T> all(Class<T> kind) {
    return byKind.getOrDefault(kind, List.of()).stream().map(kind::cast).toList();
  }

  List<Event.Write> acknowledged() {
    return all(Event.Write.class).stream()
        .filter(write -> write.outcome() == Event.Outcome.ACKNOWLEDGED)
        .toList();
  }

  List<Sighting> sightings() {
    return sightings;
  }
}
