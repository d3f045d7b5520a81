package io.anabranch.simulation.story.model;

import java.util.List;
import org.pcollections.TreePVector;

/** A step of one connection, in its transaction or alone. An error ends that transaction. */
public interface Statement extends Step {
  Connection connection();

  /** Returns its outcomes as long as no swap or fault has failed its transaction. */
  List<Outcome> run(State state);

  @Override
  default List<Outcome> outcomes(State state) {
    Transaction transaction = state.open().get(connection());
    return switch (transaction == null ? Transaction.Fate.SOUND : transaction.fate()) {
      case SOUND -> run(state);
      case SHAKEN ->
          TreePVector.from(run(state))
              .plus(failure(Answer.OVERTAKEN, state))
              .plusAll(
                  transaction.repeatable() || transaction.cursor() != null
                      ? List.of(failure("72000", state))
                      : List.of());
      case DOOMED -> whenDoomed(state);
    };
  }

  /** Such a transaction need not learn of its fate before it commits. */
  default List<Outcome> whenDoomed(State state) {
    return List.of(
        new Outcome(Answer.Any.ANSWER, state),
        new Outcome(Answer.Any.REFUSAL, state.ended(connection())),
        failure(Answer.OVERTAKEN, state));
  }

  default Outcome failure(String sqlState, State state) {
    return new Outcome(new Answer.Failed(sqlState), state.ended(connection()));
  }
}
