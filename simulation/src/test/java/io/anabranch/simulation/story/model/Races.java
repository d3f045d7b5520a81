package io.anabranch.simulation.story.model;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;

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
    try {
      return !movesFeedOf(one, other, state)
          && !movesFeedOf(other, one, state)
          && !changesRowsOf(one, other, state)
          && !changesRowsOf(other, one, state)
          && !splitsMerge(one, other, state)
          && !splitsMerge(other, one, state);
    } catch (Unmodelled e) {
      return false;
    }
  }

  /** A statement that locks may find its rows before the other step, and test them after it. */
  private static boolean changesRowsOf(Step changer, Step locker, State state) {
    Query query =
        switch (locker) {
          case Query plain -> plain;
          case Cursors.Open open -> open.query();
          case Prepared.Execute(Connection on) -> new Query(on, state.prepared().get(on).dml());
          default -> null;
        };
    if (query == null
        || !(changer instanceof Statement)
        || (query.dml() instanceof Dml.Select select && !select.locks())
        || Waiting.looksLast(query, query.table(state))) {
      return false;
    }
    Set<Key> before = query.matches(state);
    return changer.outcomes(state).stream()
        .map(outcome -> query.matches(outcome.state()))
        .anyMatch(after ->
            query.dml().filter().form().readsTwice()
                ? !before.equals(after)
                : !before.containsAll(after));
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
      case Action.CreateAt create -> create.branch();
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
