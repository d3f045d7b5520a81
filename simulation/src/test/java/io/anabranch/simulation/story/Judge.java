package io.anabranch.simulation.story;

import com.google.common.collect.Collections2;
import com.google.common.collect.Streams;
import io.anabranch.simulation.story.model.Action;
import io.anabranch.simulation.story.model.Answer;
import io.anabranch.simulation.story.model.Outcome;
import io.anabranch.simulation.story.model.State;
import io.anabranch.simulation.story.model.Step;
import io.anabranch.simulation.story.model.Unmodelled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pcollections.TreePVector;

/**
 * Keeps every state of the model that explains the answers so far. There are several after a race,
 * an unknown outcome, or a step that the manual leaves open. A story fails when none is left.
 */
final class Judge {
  /** The answers to some steps that were taken together, and the state after them all. */
  record Course(List<Answer> answers, State state) {}

  /** What to do for some steps, the branches to wait for first, and all that may come of it. */
  record Plan(List<Action> actions, Set<String> reads, List<Course> courses) {}

  private List<State> states = List.of(State.EMPTY);

  State likeliest() {
    return states.getFirst();
  }

  boolean isSure() {
    return states.size() == 1;
  }

  List<State> states() {
    return states;
  }

  /** Replaces each state by those that also explain a fact. */
  void learn(String fact, Function<State, List<State>> explanations) {
    states = states.stream().map(explanations).flatMap(List::stream).distinct().toList();
    if (states.isEmpty()) {
      throw new AssertionError("the manual does not allow that " + fact);
    }
  }

  void update(UnaryOperator<State> change) {
    states = states.stream().map(change).distinct().toList();
  }

  /** Plans one step, or two that may happen in either order. Gives nothing if the model cannot. */
  Optional<Plan> plan(List<Step> steps) {
    try {
      var actions = steps.stream().map(step -> step.action(likeliest())).toList();
      var plan = new Plan(actions, new TreeSet<>(), new ArrayList<>());
      for (State state : states) {
        steps.forEach(step -> step.reads(state).ifPresent(plan.reads::add));
        for (List<Integer> order :
            Collections2.permutations(IntStream.range(0, steps.size()).boxed().toList())) {
          List<Course> courses =
              List.of(new Course(Collections.nCopies(steps.size(), Answer.Plain.UNKNOWN), state));
          for (int index : order) {
            courses =
                courses.stream()
                    .flatMap(course -> extend(course, index, steps.get(index), actions.get(index)))
                    .toList();
          }
          plan.courses.addAll(courses);
        }
      }
      return Optional.of(plan);
    } catch (Unmodelled e) {
      return Optional.empty();
    }
  }

  /** A statement whose answer is lost may have had any of its outcomes, or none. */
  private static Stream<Course> extend(Course course, int index, Step step, Action action) {
    Unmodelled.when(!step.action(course.state).equals(action), "another step in another state");
    var outcomes = new ArrayList<>(step.outcomes(course.state));
    if (action instanceof Action.Sql sql
        && course.state.shaken().contains(sql.connection().database())) {
      Stream.concat(List.copyOf(outcomes).stream().map(Outcome::state), Stream.of(course.state))
          .forEach(state ->
              outcomes.add(
                  new Outcome(Answer.Plain.UNKNOWN, state.disconnected(sql.connection()))));
    }
    return outcomes.stream()
        .map(outcome ->
            new Course(
                TreePVector.from(course.answers).with(index, outcome.answer()), outcome.state()));
  }

  void judge(Plan plan, List<Answer> actual) {
    states =
        plan.courses.stream()
            .filter(course ->
                Streams.zip(course.answers.stream(), actual.stream(), Answer::admits)
                    .allMatch(fits -> fits))
            .map(Course::state)
            .distinct()
            .toList();
    if (states.isEmpty()) {
      throw new AssertionError(
          "the manual allows only "
              + plan.courses.stream()
                  .map(course -> course.answers.toString())
                  .distinct()
                  .collect(Collectors.joining("\n  or ")));
    }
  }
}
