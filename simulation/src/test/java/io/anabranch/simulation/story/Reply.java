package io.anabranch.simulation.story;

import io.anabranch.simulation.story.model.Answer;

/** An answer, and the product's own words about it, which only people read. */
record Reply(Answer answer, String words) {
  Reply(Answer answer) {
    this(answer, "");
  }

  @Override
  public String toString() {
    return (answer + " " + words).strip();
  }
}
