package io.anabranch.backup.archive;

import com.google.common.collect.Range;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** A backup's {@linkplain Turn turns}, and the notes on those of abandoned histories. */
public record TurnFiles(Archive archive) {
  /** Returns false if another has that turn. It may be repeated. */
  public boolean take(Turn turn) {
    return archive.create(nameOf(turn.number()), Wire.encode(Turn.class, turn));
  }

  /** Returns nothing if that turn has expired, or is missing or damaged. */
  public Optional<Turn> find(long number) {
    return Archive.ifSound(() -> archive.find(nameOf(number)))
        .flatMap(found -> found)
        .map(bytes -> Wire.decode(Turn.class, bytes));
  }

  /** Returns the highest number that has been taken, or 0. */
  public long last() {
    var last = new AtomicLong();
    archive.list(
        Names.TURNS,
        name ->
            Names.numbersIn(Names.TURNS, name)
                .forEach(number -> last.accumulateAndGet(number, Math::max)));
    return last.get();
  }

  /** Notes that the backup goes on in a history which lacks what these turns saved. */
  public void abandon(long first, long last) {
    archive.write(Names.ABANDONED + Names.numbers(first, last), Bytes.EMPTY);
  }

  /** Takes back each note that ends with a turn of the history which now goes on. */
  public void reinstate(Predicate<Turn> isOwn) {
    notes()
        .forEach((name, turns) -> {
          if (find(turns.upperEndpoint()).filter(isOwn).isPresent()) {
            archive.delete(name);
          }
        });
  }

  public boolean isAbandoned(Index index) {
    Long turn = index.turn();
    return turn != null && notes().values().stream().anyMatch(turns -> turns.contains(turn));
  }

  private Map<String, Range<Long>> notes() {
    Map<String, Range<Long>> notes = new HashMap<>();
    archive.list(
        Names.ABANDONED,
        name -> {
          List<Long> ends = Names.numbersIn(Names.ABANDONED, name);
          if (ends.size() == 2) {
            notes.put(name, Range.encloseAll(ends));
          }
        });
    return notes;
  }

  private static String nameOf(long number) {
    return Names.TURNS + Names.numbers(number);
  }
}
