package io.anabranch.simulation.story.model;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * Production as it was at a quiet time, which a branch of the past must show (past.md). That branch
 * is made, read and dropped in one go, so no state holds it.
 *
 * @param audit queries of production, as it was then
 * @param mayBeRefused whether a merge or a revert since may have left no exact way back
 */
public record Past(Instant time, State then, List<Query> audit, boolean mayBeRefused) {
  private static final String BRANCH = "past";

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
    return new Past(time, state.withoutClients(), audit, false);
  }

  /** Notes a state that the story has passed since. */
  public Past before(State later) {
    boolean blurred =
        !then.production().editsBeyond(later.production()).isEmpty()
            || later.production().editsBeyond(then.production()).stream()
                .anyMatch(edit ->
                    edit.destroys()
                        || edit instanceof Edit.DropTable
                        || edit instanceof Edit.Rekey);
    return new Past(time, then, audit, mayBeRefused || blurred);
  }

  public Step creation() {
    return new Aside(
        new Action.CreateAt(BRANCH, time),
        mayBeRefused
            ? List.of(Answer.Plain.DONE, Answer.Plain.REFUSED)
            : List.of(Answer.Plain.DONE));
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
              query.outcomes(then).stream().map(Outcome::answer).toList()));
    } catch (Unmodelled e) {
      return Stream.empty();
    }
  }
}
