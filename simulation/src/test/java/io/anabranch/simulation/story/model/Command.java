package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;

/** A command on a branch or on its merge. */
public record Command(Action.Verb verb, String name) implements Step {
  @Override
  public Action action(State state) {
    return new Action.Command(verb, name, List.of());
  }

  /** Whether a rebase may change a key depends on the rows that the branch's writes hide. */
  @Override
  public Optional<String> reads(State state) {
    return state
        .live(name)
        .filter(_ ->
            verb == Action.Verb.VERIFY
                || verb == Action.Verb.MISFITS
                || (verb == Action.Verb.REBASE
                    && outcomes(state).getLast().answer() == Answer.Plain.REFUSED));
  }

  @Override
  public List<Outcome> outcomes(State state) {
    return switch (verb) {
      case CREATE -> {
        Unmodelled.when(state.branches().containsKey(name), "the branch exists");
        yield done(state, Branch.of(state.production()));
      }
      case REVERT, REVERT_DISCARDING ->
          Merging.revert(name, verb == Action.Verb.REVERT_DISCARDING, state);
      case FINISH -> List.of(Merging.finish(name, state));
      case DROP ->
          List.of(
              state.branch(name).merging()
                  ? Outcome.refused(state)
                  : Outcome.done(state.dropped(name)));
      case PAUSE, RESUME -> {
        Branch branch = state.branch(name);
        boolean pause = verb == Action.Verb.PAUSE;
        Unmodelled.when(branch.paused() == pause || (pause && branch.held()), "no change");
        yield done(state, branch.standing(pause, branch.held(), state.production()));
      }
      case RESET -> Reset.of(name, state.schema(name).tables().keySet(), state);
      case REBASE -> Rebase.of(name, state);
      case SETTLE ->
          states(state.branch(name)).stream()
              .map(each -> new Outcome(new Answer.Status(each), state))
              .toList();
      case MISFITS ->
          List.of(
              new Outcome(
                  new Answer.Status(
                      state.branch(name).hasMisfits(state.production()) ? "some" : "none"),
                  state));
      case VERIFY -> done(state, state.branch(name));
      case MERGE, MERGE_POSTPONED, APPLY -> {
        Unmodelled.when(
            state.branch(name).merging() != (verb == Action.Verb.APPLY), "out of place");
        yield Merging.apply(name, verb == Action.Verb.MERGE_POSTPONED, state);
      }
      case REQUEST -> Merging.request(name, state);
      case CANCEL -> {
        Unmodelled.when(!state.branch(name).merging(), "nothing to cancel");
        yield List.of(
            new Outcome(
                new Answer.Status("cancelled"),
                state.with(name, state.branch(name).merging(false))));
      }
    };
  }

  boolean merges(String branch) {
    return name.equals(branch) && (verb == Action.Verb.MERGE || verb == Action.Verb.APPLY);
  }

  private List<Outcome> done(State state, Branch branch) {
    return List.of(Outcome.done(state.with(name, branch)));
  }

  private static List<String> states(Branch branch) {
    if (branch.held()) {
      return branch.paused() ? List.of("needs_rebase", "paused") : List.of("needs_rebase");
    }
    return List.of(branch.paused() ? "paused" : "live");
  }
}
