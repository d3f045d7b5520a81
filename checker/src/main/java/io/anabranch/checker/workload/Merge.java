package io.anabranch.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.util.Set;
import java.util.function.Predicate;

/** An approved merge, and the ways in which the workload takes it to its end. */
final class Merge {
  private static final int REFUSED = 3;
  private static final Set<String> ENDS = Set.of("merged", "cancelled", "refused");
  private final String branch;
  private final int generation;
  private final Commands commands;
  private final History history;

  Merge(Branch branch, int generation, Commands commands, History history) {
    this.branch = branch.name();
    this.generation = generation;
    this.commands = commands;
    this.history = history;
    // Many cycles rewrite the epoch in the same way, on purpose.
    commands.insist("merge", "request", this.branch, "--repeat", "--without-rows");
    commands.insist("merge", "approve", this.branch);
  }

  void allowSwap() {
    history.add(new Event.SwapAllowed(generation, Span.now()));
  }

  /** Applies the merge once, and lets it be blocked or refused. */
  void attempt() {
    commands.attempt(Merge::isRefusal, "merge", "apply", branch);
  }

  void start() {
    commands.insist(Merge::isRefusal, "merge", "apply", branch, "--no-wait");
  }

  void build() {
    drive(_ -> false, "merge", "apply", branch, "--postpone-swap");
  }

  boolean apply() {
    drive(_ -> false, "merge", "apply", branch);
    return end(false);
  }

  boolean swap() {
    drive(_ -> false, "merge", "swap", branch);
    return end(false);
  }

  boolean cancel() {
    drive(Merge::isRefusal, "merge", "cancel", branch);
    return end(false);
  }

  void applyAgainstConflict() {
    drive(Merge::isRefusal, "merge", "apply", branch);
    end(true);
  }

  private void drive(Predicate<Tool.Answer> proper, String... command) {
    Patience.until(
        String.join(" ", command),
        () ->
            commands.attempt(proper, command).ok()
                || ENDS.contains(status().get("state").asText()));
  }

  /** Records how the merge ended, and returns whether production has the new schema. */
  private boolean end(boolean conflicting) {
    commands.insist(Merge::isRefusal, "merge", "wait", branch);
    long returned = Span.now();
    JsonNode status = status();
    String state = status.get("state").asText();
    history.add(
        new Event.MergeEnded(
            generation,
            returned,
            state,
            conflicting,
            status.get("swap_attempts").asInt(),
            status.get("longest_block_ms").asDouble()));
    return state.equals("merged");
  }

  private JsonNode status() {
    return commands.insist("merge", "status", branch);
  }

  private static boolean isRefusal(Tool.Answer answer) {
    return answer.exitCode() == REFUSED;
  }
}
