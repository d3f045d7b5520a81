package io.anabranch.bench;

import io.anabranch.bench.cycle.Timeline;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the times of faults that were caused from outside, so that a report can show each one. */
final class FaultList {
  private static final String SECONDS = "(\\d{1,12}(?:\\.\\d+)?)\\s+";
  private static final Pattern LINE = Pattern.compile(SECONDS + SECONDS + "(.+)");

  private FaultList() {}

  /** Reads lines of START END NAME, in Unix seconds. */
  static List<Timeline.Phase> parse(String text) {
    return text.replace("\uFEFF", "")
        .lines()
        .map(String::strip)
        .filter(line -> !line.isEmpty())
        .map(FaultList::fault)
        .toList();
  }

  private static Timeline.Phase fault(String line) {
    Matcher parts = LINE.matcher(line);
    Settings.require(
        parts.matches(), "a fault is START END NAME, in Unix seconds, but a line reads: " + line);
    long start = millis(parts.group(1));
    long end = millis(parts.group(2));
    Settings.require(start <= end, "this fault ends before it starts: " + line);
    return new Timeline.Phase(parts.group(3), Timeline.Role.OTHER, start, end, 0);
  }

  private static long millis(String seconds) {
    return Math.round(Double.parseDouble(seconds) * 1e3);
  }
}
