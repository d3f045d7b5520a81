package io.anabranch.model.expr;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.anabranch.base.SqlException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** to_char of a number, for templates of digits, separators and FM. */
final class NumberTemplate {
  private static final Pattern SUPPORTED =
      Pattern.compile("(FM)?([90][90,]{0,99})(?:\\.([90]{1,99}))?");

  private NumberTemplate() {}

  static String format(BigDecimal value, String template) {
    Matcher parts =
        SUPPORTED.matcher(template.toUpperCase(Locale.ROOT).replace('G', ',').replace('D', '.'));
    if (!parts.matches()) {
      throw SqlException.unsupported("to_char of a number with more than FM, 9, 0 and separators");
    }
    boolean padded = parts.group(1) == null;
    String whole = parts.group(2);
    String fraction = Objects.requireNonNullElse(parts.group(3), "");
    BigDecimal rounded = value.setScale(fraction.length(), RoundingMode.HALF_UP);
    String all = Strings.padStart(rounded.unscaledValue().abs().toString(), fraction.length(), '0');
    String before = all.substring(0, all.length() - fraction.length());
    String after = all.substring(before.length());
    String places = whole.replace(",", "");
    if (before.length() > places.length()) {
      before = "#".repeat(places.length());
      after = "#".repeat(fraction.length());
    }
    if (!padded) {
      after =
          Strings.padEnd(
              CharMatcher.is('0').trimTrailingFrom(after), fraction.lastIndexOf('0') + 1, '0');
    }
    before =
        Strings.padStart(
            before,
            places.contains("0") ? places.length() - places.indexOf('0') : after.isEmpty() ? 1 : 0,
            '0');
    String signed = (rounded.signum() < 0 ? "-" : "") + grouped(before, whole);
    return Strings.padStart(signed, padded ? whole.length() + 1 : 0, ' ')
        + (fraction.isEmpty() ? "" : "." + after);
  }

  private static String grouped(String digits, String template) {
    var text = new StringBuilder();
    int left = digits.length();
    for (int i = template.length() - 1; left > 0; i--) {
      text.append(template.charAt(i) == ',' ? ',' : digits.charAt(--left));
    }
    return text.reverse().toString();
  }
}
