package io.anabranch.query.run;

import java.util.List;

/** A call of an aggregate, on the rows that pass its filter. */
public record FoldCall(Fold fold, Formula filter, List<Formula> arguments) {
  /** Adds the row that is in the registers. */
  void addTo(Fold.State state, Execution execution) {
    if (filter.holds(execution)) {
      state.add(Formula.evaluate(arguments, execution));
    }
  }
}
