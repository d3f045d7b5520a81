package io.anabranch.model.type;

import java.time.ZoneId;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The names of the IANA time zone database, which are found in any case. */
final class Regions {
  /** The names that the JDK leaves out, each with one that has the same rules. */
  private static final Map<String, String> ALIASES =
      Map.of(
          "EST", "Etc/GMT+5",
          "MST", "Etc/GMT+7",
          "HST", "Etc/GMT+10",
          "ROC", "Asia/Taipei",
          "GMT+0", "UTC",
          "GMT-0", "UTC",
          "Factory", "UTC");

  private static final Map<String, String> IN_JDK =
      byLowerCase(ZoneId.getAvailableZoneIds().stream());
  private static final Map<String, String> IN_IANA =
      byLowerCase(
          Stream.concat(IN_JDK.values().stream(), ALIASES.keySet().stream())
              .filter(name -> !name.startsWith("SystemV/"))
              .distinct());

  private Regions() {}

  private static Map<String, String> byLowerCase(Stream<String> names) {
    return names.collect(Collectors.toMap(name -> name.toLowerCase(Locale.ROOT), name -> name));
  }

  static Stream<String> names() {
    return IN_IANA.keySet().stream();
  }

  static Optional<String> inJdk(String lowerCase) {
    return Optional.ofNullable(IN_JDK.get(lowerCase));
  }

  /** Returns a region's name as the database spells it. */
  static Optional<String> spelling(String name) {
    return Optional.ofNullable(
        IN_IANA.get(name.substring(name.startsWith(":") ? 1 : 0).toLowerCase(Locale.ROOT)));
  }

  static Optional<Zone> named(String name) {
    return spelling(name).map(id -> Zone.of(ZoneId.of(id, ALIASES)));
  }
}
