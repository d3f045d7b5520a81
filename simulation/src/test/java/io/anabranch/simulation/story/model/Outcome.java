package io.anabranch.simulation.story.model;

/** One thing that a step may answer, and the state that it then leaves. */
public record Outcome(Answer answer, State state) {
  static Outcome done(State state) {
    return new Outcome(Answer.Plain.DONE, state);
  }

  static Outcome refused(State state) {
    return new Outcome(Answer.Plain.REFUSED, state);
  }
}
