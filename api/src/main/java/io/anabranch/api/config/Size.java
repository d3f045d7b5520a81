package io.anabranch.api.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.regex.Pattern;

/** A number of bytes, written bare or with a unit such as 64MB. Units are powers of 1024. */
public record Size(long bytes) {
  private static final Pattern TEXT = Pattern.compile("(\\d{1,18}) ?(?:([KMGT])I?)?B?");
  private static final String UNITS = "KMGT";

  public static Size megabytes(long count) {
    return new Size(count << 20);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Size parse(String text) {
    var parts = TEXT.matcher(text.strip().toUpperCase(Locale.ROOT));
    if (parts.matches()) {
      int shift = parts.group(2) == null ? 0 : 10 * (UNITS.indexOf(parts.group(2)) + 1);
      long count = Long.parseLong(parts.group(1));
      if (count <= Long.MAX_VALUE >> shift) {
        return new Size(count << shift);
      }
    }
    throw new ConfigException("'" + text + "' is not a size, such as 4096, 64MB or 2GB");
  }

  @JsonValue
  @Override
  public String toString() {
    int unit = bytes == 0 ? 0 : Math.min(Long.numberOfTrailingZeros(bytes) / 10, UNITS.length());
    return (bytes >> (10 * unit)) + (unit == 0 ? "" : UNITS.charAt(unit - 1) + "B");
  }
}
