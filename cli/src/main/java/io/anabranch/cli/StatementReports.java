package io.anabranch.cli;

import com.google.common.base.Ascii;
import io.anabranch.api.Statements;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Findings in words. They are comments, since a diff is SQL. */
final class StatementReports {
  private static final int MOST_SHOWN = 20;
  private static final int LONGEST_SHOWN = 600;

  private StatementReports() {}

  /** Both are null from an older catalog. */
  static String of(
      @Nullable List<Statements.Finding> found, Statements.@Nullable Coverage coverage) {
    List<Statements.Finding> findings = Objects.requireNonNullElse(found, List.of());
    return findings.stream()
            .limit(MOST_SHOWN)
            .map(StatementReports::of)
            .collect(Collectors.joining())
        + (findings.size() > MOST_SHOWN
            ? "-- And %d more, which --json lists.\n".formatted(findings.size() - MOST_SHOWN)
            : "")
        + (coverage == null ? "" : "-- " + Words.plain(coverage.summary()) + "\n");
  }

  private static String of(Statements.Finding finding) {
    return "-- %s%s: %s\n--   %s\n--   %s by %s, last at %s\n"
        .formatted(
            finding.finding(),
            finding.live() ? " (live)" : "",
            Words.plain(Ascii.truncate(finding.sql(), LONGEST_SHOWN, "...")),
            Words.plain(finding.reason()),
            Words.counted(finding.calls(), "call"),
            Words.plain(String.join(", ", finding.users())),
            Words.plain(finding.lastSeen()));
  }
}
