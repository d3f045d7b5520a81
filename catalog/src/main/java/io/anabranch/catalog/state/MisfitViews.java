package io.anabranch.catalog.state;

import io.anabranch.api.Misfits;
import io.anabranch.protocol.Misfit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Shows misfits and their keys to users. */
public final class MisfitViews {
  private MisfitViews() {}

  public static Misfits.Misfit of(int shard, Misfit misfit) {
    return new Misfits.Misfit(misfit.table(), shard, key(misfit.key()), misfit.reason());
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
