package io.anabranch.simulation.story.model;

import com.google.common.collect.Sets;
import java.util.List;

/** Where the manual promises no single moment at which a step happens. */
public final class Races {
  private Races() {}

  /**
   * Says whether two steps that run together must end as if one came first. A live branch's shards
   * advance independently, so that is not so if one moves the feed which the other reads.
   */
  public static boolean haveAnOrder(Step one, Step other, State state) {
    if (one.action(state) instanceof Action.Sql first
        && other.action(state) instanceof Action.Sql second
        && first.connection().equals(second.connection())) {
      return false;
    }
    return !movesFeedOf(one, other, state)
        && !movesFeedOf(other, one, state)
        && !splitsMerge(one, other, state)
        && !splitsMerge(other, one, state);
  }

  /** A merge takes several commands, and meanwhile refuses those of its branch and its tables. */
  private static boolean splitsMerge(Step merge, Step other, State state) {
    return merge instanceof Command command
        && command.verb().isOfMerges()
        && !(other instanceof Statement)
        && (List.of(command.name(), Connection.PRODUCTION).contains(databaseOf(other, state))
            || (other instanceof Command second && second.verb().isOfMerges()));
  }

  private static boolean movesFeedOf(Step mover, Step reader, State state) {
    String database = databaseOf(reader, state);
    if (database.equals(Connection.PRODUCTION)
        || reader instanceof Control
        || (reader.action(state) instanceof Action.Command && reader.reads(state).isEmpty())) {
      return false;
    }
    Branch branch = state.branch(database);
    return mover.outcomes(state).stream()
        .map(Outcome::state)
        .anyMatch(after ->
            !after.branches().containsKey(database)
                || (after.live(database).isPresent()
                    && (branch.frozen() != null
                        || (!after.production().equals(state.production())
                            && !(mover instanceof Command command && command.merges(database))))));
  }

  private static String databaseOf(Step step, State state) {
    return switch (step.action(state)) {
      case Action.Sql sql -> sql.connection().database();
      case Action.Command command -> command.branch();
    };
  }

  /** Returns the branches that a change of production is about to hold, rebase or feed again. */
  public static List<String> unsettled(State before, State after) {
    if (before.production().schema().equals(after.production().schema())) {
      return List.of();
    }
    return Sets.intersection(before.branches().keySet(), after.branches().keySet()).stream()
        .filter(name ->
            before.branch(name).held()
                || after.branch(name).held()
                || (!after.branch(name).base().equals(before.branch(name).base())
                    && !after.production().merges().getLast().branch().equals(name)))
        .toList();
  }
}
