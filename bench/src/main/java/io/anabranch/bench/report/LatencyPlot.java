package io.anabranch.bench.report;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws write latency over time as SVG: a panel for each series, all on one logarithmic scale. */
public final class LatencyPlot {
  private static final int WIDTH = 900;
  private static final int LEFT = 64;
  private static final int RIGHT = 20;
  private static final int HEADING = 44;
  private static final int PANEL = 150;
  private static final int FOOT = 30;
  private static final List<String> DECADES =
      List.of("0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s");
  private static final double LOWEST_MS = 0.1;
  private static final int LABEL_CHARACTER_WIDTH = 7;

  private final StringBuilder svg = new StringBuilder();

  private LatencyPlot() {}

  public static String svg(List<LatencySeries> panels) {
    LatencyPlot plot = new LatencyPlot();
    int height = HEADING + PANEL + FOOT;
    plot.add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='11' fill='#444'>",
        WIDTH, height * panels.size());
    plot.add("<rect width='100%%' height='100%%' fill='white'/>");
    for (int i = 0; i < panels.size(); i++) {
      plot.add("<g transform='translate(%d %d)'>", LEFT, i * height + HEADING);
      plot.panel(panels.get(i));
      plot.add("</g>");
    }
    plot.add("</svg>");
    return plot.svg.toString();
  }

  private void panel(LatencySeries series) {
    int width = WIDTH - LEFT - RIGHT;
    double seconds =
        Math.max(1, series.points().isEmpty() ? 0 : series.points().getLast().second());
    double scale = width / seconds;
    add("<text y='-24' font-size='14' font-weight='bold'>%s</text>", escape(series.title()));
    add(
        "<text x='%d' y='-24' text-anchor='end'>write latency: <tspan fill='#c2410c'>p99</tspan> and <tspan fill='#1d4ed8'>median</tspan></text>",
        width);
    for (int decade = 0; decade < DECADES.size(); decade++) {
      double y = y(LOWEST_MS * Math.pow(10, decade));
      add(
          "<path d='M0 %.1fh%d' stroke='#e5e5e5'/><text x='-6' y='%.1f' text-anchor='end'>%s</text>",
          y, width, y + 4, DECADES.get(decade));
    }
    int tick =
        IntStream.of(1, 2, 5, 10, 20, 30, 60, 120, 300)
            .filter(step -> seconds / step <= 12)
            .findFirst()
            .orElse(600);
    for (int second = 0; second <= seconds; second += tick) {
      add(
          "<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
          second * scale, PANEL + 16, second);
    }
    double free = 0;
    for (LatencySeries.Mark mark : series.marks()) {
      double x = Math.max(mark.second() * scale, free);
      add(
          "<path d='M%.1f 0v%d' stroke='#999' stroke-dasharray='3'/><text x='%.1f' y='-5'>%s</text>",
          mark.second() * scale, PANEL, x, escape(mark.phase()));
      free = x + (mark.phase().length() + 1) * LABEL_CHARACTER_WIDTH;
    }
    line(series, scale, "#1d4ed8", PhaseReport.Latency::p50Ms);
    line(series, scale, "#c2410c", PhaseReport.Latency::p99Ms);
  }

  private void line(
      LatencySeries series,
      double scale,
      String colour,
      ToDoubleFunction<PhaseReport.Latency> value) {
    add(
        "<polyline fill='none' stroke='%s' points='%s'/>",
        colour,
        series.points().stream()
            .map(point ->
                String.format(
                    Locale.ROOT,
                    "%.1f,%.1f",
                    point.second() * scale,
                    y(value.applyAsDouble(point.writes()))))
            .collect(Collectors.joining(" ")));
  }

  private static double y(double millis) {
    return PANEL * (1 - Math.clamp(Math.log10(millis / LOWEST_MS) / (DECADES.size() - 1), 0, 1));
  }

  private static String escape(String text) {
    return XmlEscapers.xmlContentEscaper().escape(text);
  }

  @FormatMethod
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
