package io.anabranch.query.run;

import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operators that treat rows as members of sets, in which NULL equals NULL. */
public final class RowSets {
  private RowSets() {}

  /** Gives each row as it first comes. Once memory is full, the new rows that remain are sorted. */
  public static RowSource distinct(Execution execution, RowSource rows, List<Type> types) {
    RowOrder order = RowOrder.ofAll(types);
    Set<List<Object>> seen = new TreeSet<>(order);
    var room = new Room(execution);
    var full = new AtomicBoolean();
    RowSource unseen =
        rows.filter(row -> {
          execution.checkCancelled();
          return !seen.contains(row);
        });
    RowSource whileThereIsRoom =
        () -> {
          List<Object> row = full.get() ? null : unseen.next();
          if (row != null) {
            seen.add(row);
            full.set(!room.tryHold(row));
          }
          return row;
        };
    return rows.feeding(
            RowSource.concat(
                List.of(
                    () -> whileThereIsRoom,
                    () ->
                        full.get()
                            ? firstOfEach(
                                execution,
                                Sorter.sort(execution, unseen, types, order, Paging.ALL),
                                order)
                            : RowSource.EMPTY)))
        .onClose(room::close);
  }

  /** Gives the first of each run of rows that are equal in an order. */
  public static RowSource firstOfEach(Execution execution, RowSource sorted, RowOrder keys) {
    var last = new AtomicReference<List<Object>>();
    return sorted.filter(row -> {
      execution.checkCancelled();
      List<Object> previous = last.getAndSet(row);
      return previous == null || keys.compare(previous, row) != 0;
    });
  }

  /**
   * Pairs equal rows one to one, and gives the left rows that have a partner, or those that lack
   * one.
   */
  public static RowSource paired(
      Execution execution, Relation left, Relation right, List<Type> types, boolean withPartner) {
    RowOrder order = RowOrder.ofAll(types);
    RowSource rows = Sorter.sort(execution, left.open(execution), types, order, Paging.ALL);
    RowSource others = Sorter.sort(execution, right.open(execution), types, order, Paging.ALL);
    return rows.filter(
            new Predicate<>() {
              private @Nullable List<Object> other = others.next();

              @Override
              public boolean test(List<Object> row) {
                int comparison;
                do {
                  execution.checkCancelled();
                  comparison = other == null ? 1 : order.compare(other, row);
                  if (comparison <= 0) {
                    other = others.next();
                  }
                } while (comparison < 0);
                return (comparison == 0) == withPartner;
              }
            })
        .onClose(others::close);
  }
}
