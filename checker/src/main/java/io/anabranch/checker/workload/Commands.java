package io.anabranch.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Runs commands as a patient user would, and records each. */
public final class Commands {
  private static final int LONGEST_OUTPUT = 2000;
  private final Tool tool;
  private final History history;

  public Commands(Tool tool, History history) {
    this.tool = tool;
    this.history = history;
  }

  /** Runs a command once. It should succeed, or else give an answer that is {@code proper}. */
  Tool.Answer attempt(Predicate<Tool.Answer> proper, String... arguments) {
    long start = Span.now();
    Tool.Answer answer = tool.run(arguments);
    String output = answer.ok() ? "" : answer.json().toString();
    history.add(
        new Event.Command(
            List.of(arguments),
            Span.since(start),
            answer.exitCode(),
            answer.ok() || proper.test(answer),
            output.substring(0, Math.min(output.length(), LONGEST_OUTPUT))));
    return answer;
  }

  /** Repeats a command until it succeeds or gives an answer that is {@code proper}. */
  Tool.Answer insist(Predicate<Tool.Answer> proper, String... arguments) {
    return Patience.get(
        String.join(" ", arguments),
        () ->
            Optional.of(attempt(proper, arguments))
                .filter(answer -> answer.ok() || proper.test(answer)));
  }

  JsonNode insist(String... arguments) {
    return insist(_ -> false, arguments).json();
  }

  /** Gives up every chance to revert, so that nothing may be kept for one. */
  public void finishMerges() {
    Set<String> branches = new LinkedHashSet<>();
    for (JsonNode merge : insist("merge", "history").get("merges")) {
      if (merge.get("state").asText().equals("merged")) {
        branches.add(merge.get("branch").asText());
      }
    }
    branches.forEach(branch -> insist("merge", "finish", branch));
  }

  public URI url(String database) {
    String url = insist("url", database).get("url").asText();
    return URI.create(
        url
            + (url.contains("?") ? "&" : "?")
            + "sslrootcert="
            + URLEncoder.encode(tool.authority().toString(), StandardCharsets.UTF_8));
  }
}
