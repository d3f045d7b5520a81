package io.anabranch.simulation.story;

import com.google.common.collect.Range;
import io.anabranch.simulation.World;
import io.anabranch.simulation.story.model.Command;
import io.anabranch.simulation.story.model.Statement;
import io.anabranch.simulation.story.model.Step;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Shortens a story that fails, by leaving out ever smaller parts for as long as it still does. */
final class Shrinker {
  private final World world;
  private final boolean moves;
  private int triesLeft = Integer.getInteger("shrink", 100);
  private Player.Performance shortest;

  private Shrinker(World world, boolean moves, Player.Performance failed) {
    this.moves = moves;
    this.world = world;
    shortest = failed;
  }

  static Player.Performance shrink(World world, boolean moves, Player.Performance failed) {
    var shrinker = new Shrinker(world, moves, failed);
    shrinker.shrink();
    return shrinker.shortest;
  }

  private void shrink() {
    attempt(shortest.events().stream().flatMap(Shrinker::calmly).toList());
    // Most steps of most connections and branches have no part in it.
    shortest.events().stream()
        .map(Shrinker::actor)
        .distinct()
        .toList()
        .forEach(
            actor -> attemptWithout(index -> actor(shortest.events().get(index)).equals(actor)));
    for (int size = Math.max(1, shortest.events().size() / 3);
        size > 0;
        size = size == 2 ? 1 : size / 3) {
      for (int end = shortest.events().size() - 1; end > 0; end -= size) {
        attemptWithout(Range.closedOpen(end - size, end)::contains);
      }
    }
  }

  /** The last event shows the failure, and stays. So does the reader, whom later events need. */
  private void attemptWithout(IntPredicate leftOut) {
    List<Event> events = shortest.events();
    attempt(
        IntStream.range(0, events.size())
            .filter(i ->
                i == events.size() - 1
                    || events.get(i) instanceof Event.AddReader
                    || !leftOut.test(i))
            .mapToObj(events::get)
            .toList());
  }

  private void attempt(List<Event> events) {
    if (!events.equals(shortest.events()) && triesLeft-- > 0) {
      Player.Performance again =
          Player.perform(world.anew(), moves, player -> events.forEach(player::play));
      if (again.failure().isPresent() && !Collections.disjoint(ending(again), ending(shortest))) {
        shortest = again;
      }
    }
  }

  /** A story that fails at another step may show another bug. */
  private static List<Event> ending(Player.Performance performance) {
    Event last = performance.events().getLast();
    return Stream.concat(Stream.of(last), calmly(last)).toList();
  }

  /** Leaves out the faults, and takes racing steps one after the other. */
  private static Stream<Event> calmly(Event event) {
    return switch (event) {
      case Event.Take _,
          Event.Wait _,
          Event.Remember _,
          Event.Move _,
          Event.AddReader _,
          Event.Trespass _ ->
          Stream.of(event);
      case Event.Revisit revisit ->
          Stream.of(new Event.Revisit(revisit.timesBack(), 0, null, revisit.move()));
      case Event.Race race ->
          Stream.concat(Stream.of(new Event.Take(race.step())), calmly(race.rival()));
      case Event.Fault _, Event.Sleep _ -> Stream.empty();
    };
  }

  private static Object actor(Event event) {
    return switch (event) {
      case Event.Take(Statement statement) -> statement.connection();
      case Event.Take(Command command) -> command.name();
      case Event.Take(Step step) -> step.getClass();
      default -> event.getClass();
    };
  }
}
