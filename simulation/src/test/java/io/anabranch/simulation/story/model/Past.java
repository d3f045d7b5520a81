package io.anabranch.simulation.story.model;

import com.google.common.collect.Sets;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Production as it was at a quiet time, which a branch of the past must show (past.md). That branch
 * is made, read and dropped in one go, so no state holds it.
 *
 * @param audit queries of production, as it was then
 * @param mayLack the tables for which a merge or a revert since may have left no exact way back
 */
public record Past(Instant time, State then, List<Query> audit, Set<Integer> mayLack) {
  private static final String BRANCH = "past";
  private static final Answer MISSING = new Answer.Failed("55000");

  /** A step that leaves the state as it is. */
  private record Aside(Action what, List<Answer> answers) implements Step {
    @Override
    public Action action(State state) {
      return what;
    }

    @Override
    public List<Outcome> outcomes(State state) {
      return answers.stream().map(answer -> new Outcome(answer, state)).toList();
    }
  }

  public static Past of(Instant time, State state, List<Query> audit) {
    return new Past(time, state.withoutClients(), audit, Set.of());
  }

  /** Notes a state that the story has passed since. */
  public Past before(State later) {
    Set<Integer> blurred =
        Stream.concat(
                then.production().editsBeyond(later.production()).stream(),
                later.production().editsBeyond(then.production()).stream()
                    .filter(edit ->
                        edit.destroys()
                            || edit instanceof Edit.DropTable
                            || edit instanceof Edit.Rekey))
            .map(Edit::table)
            .collect(Collectors.toSet());
    return new Past(time, then, audit, Set.copyOf(Sets.union(mayLack, blurred)));
  }

  public Step creation() {
    return new Aside(new Action.CreateAt(BRANCH, time), List.of(Answer.Plain.DONE));
  }

  /** Returns the steps that check the branch, and then drop it. */
  public List<Step> visit() {
    return Stream.concat(
            audit.stream().flatMap(this::read),
            Stream.of(Action.Verb.VERIFY, Action.Verb.DROP)
                .map(verb ->
                    new Aside(
                        new Action.Command(verb, BRANCH, List.of()), List.of(Answer.Plain.DONE))))
        .toList();
  }

  /** A shortened story may lack the query's table. */
  private Stream<Step> read(Query query) {
    try {
      return Stream.of(
          new Aside(
              new Action.Sql(new Connection(BRANCH, 0), query.dml().sql(query.table(then))),
              Stream.concat(
                      query.outcomes(then).stream().map(Outcome::answer),
                      Stream.of(MISSING).filter(_ -> mayLack.contains(query.table(then).id())))
                  .toList()));
    } catch (Unmodelled e) {
      return Stream.empty();
    }
  }
}
