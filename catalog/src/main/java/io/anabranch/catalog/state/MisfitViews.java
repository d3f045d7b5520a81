package io.anabranch.catalog.state;

import io.anabranch.api.Misfits;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.Reversal;
import io.anabranch.protocol.Misfit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Shows misfits and their keys to users. */
public final class MisfitViews {
  private static final Set<SqlState> NAMING_A_RULE =
      Set.of(
          SqlState.NOT_NULL_VIOLATION,
          SqlState.CHECK_VIOLATION,
          SqlState.UNIQUE_VIOLATION,
          SqlState.FOREIGN_KEY_VIOLATION,
          Reversal.NEW_DATA);

  private MisfitViews() {}

  public static Misfits.Misfit of(int shard, Misfit misfit) {
    return new Misfits.Misfit(
        misfit.table(), shard, key(misfit.key()), misfit.reason(), rule(misfit));
  }

  /** Says what a row breaks. The message of an expression that failed may quote its values. */
  static String rule(Misfit misfit) {
    return NAMING_A_RULE.contains(misfit.state())
        ? misfit.reason()
        : "%s (%s)"
            .formatted(
                misfit.state().name().toLowerCase(Locale.ROOT).replace('_', ' '),
                misfit.state().code());
  }

  public static Map<String, Object> key(List<Misfit.KeyPart> parts) {
    Map<String, Object> key = new LinkedHashMap<>();
    parts.forEach(part -> key.put(part.column(), value(part)));
    return key;
  }

  /** Returns a key as PostgreSQL's errors print it: {@code (a, b)=(1, 2)}. */
  public static String text(List<Misfit.KeyPart> parts) {
    return parts.stream().map(Misfit.KeyPart::column).collect(Collectors.joining(", ", "(", ")="))
        + parts.stream().map(Misfit.KeyPart::text).collect(Collectors.joining(", ", "(", ")"));
  }

  private static Object value(Misfit.KeyPart part) {
    return switch (part.type().kind()) {
      case SMALLINT, INTEGER, BIGINT -> Long.parseLong(part.text());
      case BOOLEAN -> part.text().startsWith("t");
      default -> part.text();
    };
  }
}
