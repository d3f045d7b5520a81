package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds time zones by the names that PostgreSQL takes. */
public final class TimeZones {
  private static final Pattern POSIX =
      Pattern.compile("(?:[a-z]{3,5})?([+-]?)(\\d\\d?)(?::(\\d\\d))?");
  private static final Map<String, ZoneId> BY_NAME = names();

  private TimeZones() {}

  private static Map<String, ZoneId> names() {
    Map<String, ZoneId> names = new HashMap<>();
    Map.of(
            "utc gmt z zulu wet",
            0,
            "cet bst",
            1,
            "cest eet",
            2,
            "eest msk",
            3,
            "jst",
            9,
            "edt",
            -4,
            "est cdt",
            -5,
            "cst mdt",
            -6,
            "mst pdt",
            -7,
            "pst",
            -8)
        .forEach((abbreviations, hours) -> {
          for (String name : abbreviations.split(" ")) {
            names.put(name, ZoneOffset.ofHours(hours));
          }
        });
    return Map.copyOf(names);
  }

  /**
   * Reads a region such as Europe/Paris, a common abbreviation, or a POSIX offset: UTC+3 is west.
   */
  public static Zone parse(String name) {
    return Zone.of(id(name));
  }

  public static ZoneId id(String name) {
    String lower = name.toLowerCase(Locale.ROOT);
    ZoneId zone = BY_NAME.get(lower);
    if (zone != null) {
      return zone;
    }
    try {
      Matcher posix = POSIX.matcher(lower);
      if (posix.matches()) {
        int seconds =
            Integer.parseInt(posix.group(2)) * 3600
                + (posix.group(3) == null ? 0 : Integer.parseInt(posix.group(3)) * 60);
        return ZoneOffset.ofTotalSeconds(posix.group(1).equals("-") ? seconds : -seconds);
      }
      return ZoneId.of(Regions.BY_LOWER_CASE.getOrDefault(lower, name));
    } catch (DateTimeException e) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
    }
  }

  /** Loaded on first use, since most sessions stay in UTC. */
  private static final class Regions {
    static final Map<String, String> BY_LOWER_CASE =
        ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toMap(id -> id.toLowerCase(Locale.ROOT), id -> id));
  }
}
