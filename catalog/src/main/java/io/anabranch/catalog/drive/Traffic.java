package io.anabranch.catalog.drive;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.api.Statements;
import io.anabranch.api.Statements.Finding;
import io.anabranch.api.Waiver;
import io.anabranch.base.Scheduler;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.control.TrafficRequests;
import io.anabranch.protocol.control.TrafficRequests.Check;
import io.anabranch.protocol.control.TrafficRequests.Checked;
import io.anabranch.protocol.control.TrafficRequests.Found;
import io.anabranch.protocol.control.TrafficRequests.Harm;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks production's gateways what a change would do to their statements. Nothing of that is stored,
 * so traffic never changes a revision. It takes one round trip, and no write waits for it.
 */
public final class Traffic {
  /** Asks some of production's gateways at once, and gives up on a silent one after a moment. */
  public interface Gateways {
    Map<NodeId, Optional<Checked>> ask(Predicate<NodeId> which, Check request);
  }

  /**
   * Whether a merge may swap.
   *
   * @param hold null if it may
   * @param silent the gateways that were not heard, or not to the end
   */
  record Clearance(@Nullable Failure hold, List<String> silent) {
    static final Clearance FREE = new Clearance(null, List.of());
  }

  /**
   * When to stop asking a gateway.
   *
   * @param planning for one that has many statements to plan, and answers meanwhile
   * @param silences how many questions it may leave unanswered
   */
  private record Patience(Duration planning, int silences) {}

  private static final Duration LIVE = Duration.ofMinutes(1);

  private static final Patience PATIENCE_OF_A_REVIEW = new Patience(Duration.ofSeconds(3), 1);

  /** A pause of a gateway, or one long planning, must not let a breaking swap through. */
  private static final Patience PATIENCE_OF_A_SWAP = new Patience(Duration.ofSeconds(30), 3);

  private static final int MOST_LISTED = 100;
  private static final int MOST_NAMED = 5;
  private static final int LONGEST_NAMED = 400;

  private final Gateways gateways;
  private final Scheduler scheduler;

  public Traffic(Gateways gateways, Scheduler scheduler) {
    this.gateways = gateways;
    this.scheduler = scheduler;
  }

  /** Returns the findings of a merge's change. Without a request, no statement is live. */
  public Statements ofMerge(Schema production, SchemaChange change, @Nullable Merge open) {
    return survey(
        new Check(production, Overlapping.asRequested(open, change), false, null),
        liveWithin(open));
  }

  public Statements ofRevert(Schema production, SchemaChange change) {
    return survey(new Check(production, change, true, null), Duration.ZERO);
  }

  /** Looks at the live statements, just before an attempt to swap. */
  Clearance atSwap(Schema production, SchemaChange change, Merge merge) {
    if (merge.review().waived().contains(Waiver.ALLOW_BREAKING)
        || change.isEmpty()
        || !VersionGate.allows(TrafficRequests.VERSION)) {
      return Clearance.FREE;
    }
    Duration within = liveWithin(merge);
    Map<NodeId, Optional<Checked>> answers =
        gather(
            new Check(production, Overlapping.asRequested(merge, change), false, within),
            PATIENCE_OF_A_SWAP);
    List<Finding> live = live(answers, within);
    return new Clearance(
        live.isEmpty() ? null : refusal(merge.branchName(), live),
        answers.entrySet().stream()
            .filter(answer -> !isComplete(answer.getValue()))
            .map(answer -> answer.getKey().name())
            .toList());
  }

  /** Says why a merge's overlap cannot end yet, if a statement has lately relied on it. */
  public Optional<Failure> atFinish(Schema production, RevertWindow window, String branch) {
    Duration within = liveSince(Objects.requireNonNull(window.opened()));
    var check = new Check(production, window.kept().overlapAlone().finish(), false, within);
    List<Finding> live = live(gather(check, PATIENCE_OF_A_SWAP), within);
    return live.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Failure.refusedUnless(
                Set.of(Waiver.ALLOW_BREAKING),
"""
statements that production still runs rely on the overlap of %1$s
%2$s%3$sDeploy code without them, and a minute after the last has run: anabranch merge finish %1$s
To finish all the same, add --allow-breaking\
"""
                    .formatted(
                        branch, named(live), live.size() > MOST_NAMED ? "  and more\n" : "")));
  }

  private List<Finding> live(Map<NodeId, Optional<Checked>> answers, Duration within) {
    return findings(answers, within, scheduler.epochMillis()).stream()
        .filter(Finding::live)
        .toList();
  }

  private static boolean isComplete(Optional<Checked> answer) {
    return answer.filter(each -> each.pending() == 0).isPresent();
  }

  /** Gateways say how long ago a statement ran, so their clocks need not agree with this one. */
  private Duration liveWithin(@Nullable Merge merge) {
    return merge == null ? Duration.ZERO : liveSince(merge.signatures().requested().time());
  }

  private Duration liveSince(Instant start) {
    long passed = scheduler.epochMillis() - start.toEpochMilli();
    return passed < 0 ? LIVE : Duration.ofMillis(Math.min(passed, LIVE.toMillis()));
  }

  private static String named(List<Finding> live) {
    return live.stream()
        .limit(MOST_NAMED)
        .map(each ->
            "  %s\n    %s: %s (run by %s)\n"
                .formatted(
                    Ascii.truncate(each.sql(), LONGEST_NAMED, "..."),
                    Ascii.toLowerCase(each.finding().name()),
                    each.reason(),
                    String.join(", ", each.users())))
        .collect(Collectors.joining());
  }

  private static Failure refusal(String branch, List<Finding> live) {
    return Failure.refusedUnless(
        Set.of(Waiver.ALLOW_BREAKING),
        """
        the merge of %1$s is built, and would break statements that production still runs
        %2$s%3$sDeploy code without them, and a minute after the last has run: anabranch merge apply %1$s
        To keep old names and fills working, cancel it, and run: anabranch merge request %1$s --overlap
        To swap all the same, have this approved, and apply it: anabranch merge request %1$s --allow-breaking\
        """
            .formatted(
                branch,
                named(live),
                live.size() > MOST_NAMED
                    ? "  and more; see: anabranch diff " + branch + "\n"
                    : ""));
  }

  private Statements survey(Check request, Duration liveWithin) {
    if (request.change().isEmpty()) {
      return Statements.NONE;
    }
    long now = scheduler.epochMillis();
    if (!VersionGate.allows(TrafficRequests.VERSION)) {
      return new Statements(
          List.of(),
          new Statements.Coverage(
              null,
              time(now),
              List.of(),
              List.of(),
              0,
              0,
              0,
              "Production's statements are not checked until: anabranch upgrade finish"));
    }
    Map<NodeId, Optional<Checked>> answers = gather(request, PATIENCE_OF_A_REVIEW);
    List<Finding> findings = findings(answers, liveWithin, now);
    int listed = Math.min(findings.size(), MOST_LISTED);
    return new Statements(
        findings.subList(0, listed), coverage(answers, now, findings.size() - listed));
  }

  /** Returns each gateway's latest answer. */
  private Map<NodeId, Optional<Checked>> gather(Check request, Patience patience) {
    long end = scheduler.nanos() + patience.planning().toNanos();
    Map<NodeId, Optional<Checked>> answers = new LinkedHashMap<>();
    Multiset<NodeId> silences = HashMultiset.create();
    Predicate<NodeId> unfinished =
        gateway ->
            silences.count(gateway) < patience.silences()
                && !isComplete(answers.getOrDefault(gateway, Optional.empty()));
    Map<NodeId, Optional<Checked>> latest;
    do {
      latest = gateways.ask(unfinished, request);
      latest.forEach((gateway, answer) -> {
        if (answer.isEmpty()) {
          silences.add(gateway);
        }
        answers.merge(gateway, answer, (earlier, _) -> answer.or(() -> earlier));
      });
    } while (latest.keySet().stream().anyMatch(unfinished) && scheduler.nanos() - end < 0);
    return answers;
  }

  /** Sums each finding over users and gateways, and puts the worst first. */
  private static List<Finding> findings(
      Map<NodeId, Optional<Checked>> answers, Duration liveWithin, long now) {
    record Key(Harm harm, String sql) {}
    return answers.values().stream()
        .flatMap(Optional::stream)
        .flatMap(answer -> answer.findings().stream())
        .collect(Collectors.groupingBy(found -> new Key(found.harm(), found.statement().sql())))
        .values()
        .stream()
        .map(same -> {
          Found latest = Collections.min(same, Comparator.comparing(Found::age));
          return new Finding(
              Statements.Kind.valueOf(latest.harm().name()),
              latest.statement().sql(),
              same.stream().map(found -> found.statement().user()).distinct().sorted().toList(),
              same.stream().mapToLong(found -> found.statement().totals().calls()).sum(),
              time(now - latest.age().toMillis()),
              latest.reason(),
              same.stream()
                  .anyMatch(found -> found.holds() && found.age().compareTo(liveWithin) < 0));
        })
        .sorted(
            Comparator.comparing((Finding each) -> !each.live())
                .thenComparing(Finding::finding)
                .thenComparing(Finding::calls, Comparator.reverseOrder())
                .thenComparing(Finding::sql))
        .toList();
  }

  private static Statements.Coverage coverage(
      Map<NodeId, Optional<Checked>> answers, long now, long omitted) {
    List<Checked> given = answers.values().stream().flatMap(Optional::stream).toList();
    Map<Boolean, List<String>> heard =
        answers.entrySet().stream()
            .collect(
                Collectors.partitioningBy(
                    answer -> answer.getValue().isPresent(),
                    Collectors.mapping(answer -> answer.getKey().name(), Collectors.toList())));
    List<String> silent = heard.getOrDefault(false, List.of());
    String since =
        given.stream().map(Checked::sinceMillis).max(Long::compare).map(Traffic::time).orElse(null);
    long unchecked =
        given.stream().mapToLong(each -> (long) each.unplanned() + each.pending()).sum();
    long forgotten = given.stream().mapToLong(Checked::forgotten).sum();
    String summary =
        (since == null
                ? "No statement of production's is known."
                : "Checked what production has run since %s, on %d of %d gateways."
                    .formatted(since, given.size(), answers.size()))
            + (silent.isEmpty() ? "" : " No answer from: " + String.join(", ", silent) + ".")
            + (unchecked == 0 ? "" : " Statements that could not be checked: " + unchecked + ".")
            + (forgotten == 0 ? "" : " Forgotten for lack of room: " + forgotten + ".")
            + (omitted == 0 ? "" : " Further findings, not listed: " + omitted + ".");
    return new Statements.Coverage(
        since,
        time(now),
        heard.getOrDefault(true, List.of()),
        silent,
        unchecked,
        forgotten,
        omitted,
        summary);
  }

  private static String time(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
