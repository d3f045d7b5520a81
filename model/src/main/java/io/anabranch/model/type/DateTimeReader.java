package io.anabranch.model.type;

import static io.anabranch.model.type.DateTimeParts.number;
import static io.anabranch.model.type.DateTimes.MICROS_PER_DAY;
import static io.anabranch.model.type.DateTimes.MICROS_PER_SECOND;

import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.model.type.DateTimeField.Shape;
import io.anabranch.model.type.DateTimeParts.Part;
import io.anabranch.model.type.DateTimeWord.Meaning;
import io.anabranch.model.type.Type.Kind;
import io.anabranch.model.type.ZoneAbbreviation.Season;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one date or timestamp as PostgreSQL does with DateStyle "ISO, MDY". There is no list of
 * formats: the text is split into fields, and each takes its meaning from its shape and from what
 * came before it.
 */
final class DateTimeReader {
  private static final int DATE_ROOM = 129;
  private static final int TIMESTAMP_ROOM = 153;
  private static final int MAX_OFFSET_HOURS = 15;
  private static final int ANY_JULIAN_DAY = 2_451_545;
  private static final Pattern CLOCK = Pattern.compile("(\\d+):(\\d*)(?::(\\d*))?(\\.\\d*)?");
  private static final Pattern OFFSET = Pattern.compile("[+-](\\d*)(?::(-?\\d+|)(?::(-?\\d+|))?)?");
  private static final Pattern DATE_PIECE = Pattern.compile("[^a-z\\d]*+(\\d++|[a-z]++).?");

  private final Kind kind;
  private final String text;
  private final DateTimeParts parts = new DateTimeParts(this::invalid);
  private @Nullable Zone zone;
  private boolean zoneTakesSummer;
  private boolean namedMonth;

  /** What a word such as T has said that the next number is. */
  private @Nullable Meaning announced;

  DateTimeReader(Kind kind, String text) {
    this.kind = kind;
    this.text = text;
  }

  private List<DateTimeField> fields() {
    return DateTimeField.split(
            text,
            word -> DateTimeWord.of(word) != null,
            kind == Kind.DATE ? DATE_ROOM : TIMESTAMP_ROOM)
        .orElseThrow(this::invalid);
  }

  /** Reads a time of day. A date before it and a zone after it are checked, and left aside. */
  long readTime() {
    List<DateTimeField> fields = fields();
    if (fields.size() < 2 || fields.getFirst().shape() != Shape.JOINED) {
      parts.setJulianDay(ANY_JULIAN_DAY);
    }
    read(fields, Zone.UTC);
    require(parts.hasTime());
    if (parts.get(Part.MINUTE) > 59
        || parts.get(Part.SECOND) > 60
        || parts.time() > MICROS_PER_DAY) {
      throw DateTimes.fieldOutOfRange();
    }
    return parts.time();
  }

  long read(Zone sessionZone) {
    List<DateTimeField> fields = fields();
    return switch (fields.size() == 1 ? fields.getFirst().text() : "") {
      case "infinity" -> DateTimes.INFINITY;
      case "-infinity" -> DateTimes.NEGATIVE_INFINITY;
      case "epoch" -> value(LocalDate.EPOCH, 0, Zone.UTC);
      default -> read(fields, sessionZone);
    };
  }

  private long read(List<DateTimeField> fields, Zone sessionZone) {
    for (int i = 0; i < fields.size(); i++) {
      String field = fields.get(i).text();
      switch (fields.get(i).shape()) {
        case NUMBER -> readNumber(field);
        case CLOCK -> readClock(field);
        case JOINED -> readJoined(field);
        case SIGNED -> readOffset(field);
        case WORD ->
            readWord(field, i + 1 < fields.size() ? fields.get(i + 1).shape() : Shape.WORD);
      }
    }
    long time = parts.time();
    LocalDate date = parts.date();
    require(zoneTakesSummer || !parts.has(Part.SUMMER));
    return value(date, time, Objects.requireNonNullElse(zone, sessionZone));
  }

  /** Only the result must be in range: a zone may bring a clock reading back into it. */
  private long value(LocalDate date, long time, Zone given) {
    if (kind == Kind.DATE) {
      return DateTimes.date(date);
    }
    long midnight = LongMath.saturatedMultiply(DateTimes.uncheckedDate(date), MICROS_PER_DAY);
    long local = DateTimes.isFinite(midnight) ? LongMath.saturatedAdd(midnight, time) : midnight;
    return kind == Kind.TIMESTAMP || !DateTimes.isFinite(local)
        ? DateTimes.plus(local, 0)
        : DateTimes.toInstant(local, given);
  }

  private void readNumber(String field) {
    int point = field.indexOf('.');
    if (accept(Meaning.JULIAN_DAY_FOLLOWS)) {
      parts.setJulianDay(number(whole(field)));
      if (point >= 0) {
        parts.setTime(0, 0, 0);
        parts.setFraction((long) (fraction(field) * MICROS_PER_DAY));
      }
    } else if (accept(Meaning.TIME_FOLLOWS)) {
      number(whole(field));
      readCompactTime(field);
    } else if (point >= 0 && !parts.hasSomeDate()) {
      readDate(field);
    } else if (point > 2
        || (field.length() >= 6 && !(parts.hasSomeDate() && parts.hasSomeTime()))) {
      readCompact(field);
    } else {
      readLoneNumber(field, namedMonth);
    }
  }

  private void readLoneNumber(String field, boolean afterNamedMonth) {
    require(!whole(field).isEmpty());
    if (parts.hasDate()) {
      number(whole(field));
      readCompactTime(field);
    } else {
      parts.addToDate(whole(field), field.length(), afterNamedMonth);
      readFraction(field);
    }
  }

  /** Reads digits that are run together: 19970210 or 970210 for a date, and else a time. */
  private void readCompact(String field) {
    int length = field.length();
    if (parts.hasDate() || length < 6 || field.contains(".")) {
      readCompactTime(field);
      return;
    }
    require(!parts.hasSomeDate() && field.chars().allMatch(Character::isDigit));
    parts.setYear(field.substring(0, length - 4));
    parts.set(Part.MONTH, number(field.substring(length - 4, length - 2)));
    parts.set(Part.DAY, number(field.substring(length - 2)));
  }

  /**
   * Reads 1732 or 173201. PostgreSQL checks no range here, and carries 99 minutes into the hour.
   */
  private void readCompactTime(String field) {
    require(field.matches("\\d{4}(\\d\\d)?(\\.\\d*)?"));
    String digits = whole(field);
    parts.setTime(
        number(digits.substring(0, 2)),
        number(digits.substring(2, 4)),
        number(digits.substring(4)));
    readFraction(field);
  }

  private void readClock(String field) {
    accept(Meaning.TIME_FOLLOWS);
    Matcher clock = CLOCK.matcher(field);
    require(announced == null && clock.matches());
    boolean withoutHours = clock.group(3) == null && clock.group(4) != null;
    int hour = withoutHours ? 0 : number(clock.group(1));
    int minute = number(clock.group(withoutHours ? 1 : 2));
    int second = number(Objects.requireNonNullElse(clock.group(withoutHours ? 2 : 3), ""));
    long micros = micros(field);
    if (minute > 59
        || second > 60
        || ((hour * 60.0 + minute) * 60 + second) * MICROS_PER_SECOND + micros > MICROS_PER_DAY) {
      throw DateTimes.fieldOutOfRange();
    }
    parts.setTime(hour, minute, second);
    parts.setFraction(micros);
  }

  private void readJoined(String field) {
    int dash = field.indexOf('-');
    if (accept(Meaning.JULIAN_DAY_FOLLOWS)) {
      require(field.matches("\\d+-.*"));
      parts.setJulianDay(number(field.substring(0, dash)));
      parts.setTime(0, 0, 0);
      readOffset(field.substring(dash));
    } else if (!parts.has(Part.MONTH) || !parts.has(Part.DAY)) {
      readDate(field);
    } else if (accept(Meaning.TIME_FOLLOWS) || Character.isDigit(field.charAt(0))) {
      require(!parts.hasTime() && dash >= 0);
      readOffset(field.substring(dash));
      readCompact(field.substring(0, dash));
    } else {
      setZone(TimeZones.ofSession(field), false);
    }
  }

  /**
   * Reads a date in one field. A month's name is read first, since it decides what numbers mean.
   */
  private void readDate(String field) {
    List<String> numbers = new ArrayList<>();
    boolean named = false;
    Matcher piece = DATE_PIECE.matcher(field);
    for (int at = 0; at < field.length(); at = piece.end()) {
      require(piece.region(at, field.length()).lookingAt());
      if (Character.isDigit(piece.group(1).charAt(0))) {
        numbers.add(piece.group(1));
      } else if (DateTimeWord.of(piece.group(1)) instanceof DateTimeWord(Meaning meaning, int place)
          && meaning == Meaning.MONTH) {
        parts.set(Part.MONTH, place + 1);
        named = true;
      } else {
        throw invalid();
      }
    }
    for (String digits : numbers) {
      readLoneNumber(digits, named);
    }
    require(parts.hasOnlyDate());
  }

  private void readOffset(String field) {
    Matcher offset = OFFSET.matcher(field);
    require(offset.lookingAt());
    boolean whole = offset.end() == field.length();
    boolean compact = whole && offset.group(2) == null && field.length() > 3;
    int first =
        offsetPart(offset.group(1), compact ? MAX_OFFSET_HOURS * 100 + 59 : MAX_OFFSET_HOURS);
    int minutes = offsetPart(compact ? String.valueOf(first % 100) : offset.group(2), 59);
    int seconds =
        ((compact ? first / 100 : first) * 60 + minutes) * 60 + offsetPart(offset.group(3), 59);
    require(whole);
    setZone(new Zone.Fixed(field.startsWith("-") ? -seconds : seconds), true);
  }

  private int offsetPart(@Nullable String digits, int most) {
    double number = digits == null || digits.isEmpty() ? 0 : Double.parseDouble(digits);
    if (number < 0 || number > most) {
      throw DateTimeText.badOffset(text);
    }
    return (int) number;
  }

  private void readWord(String field, Shape next) {
    DateTimeWord word = DateTimeWord.of(field);
    if (word == null) {
      ZoneAbbreviation.named(field)
          .ifPresentOrElse(
              this::setZone,
              () -> setZone(TimeZones.find(field).orElseThrow(this::invalid), false));
      return;
    }
    switch (word.meaning()) {
      case MONTH -> {
        parts.setNamedMonth(word.place() + 1, namedMonth);
        namedMonth = true;
      }
      case WEEKDAY -> parts.set(Part.WEEKDAY, word.place());
      case HALF_DAY -> parts.set(Part.HALF_DAY, word.place() * 12);
      case ERA -> parts.set(Part.ERA, word.place());
      case SUMMER -> {
        parts.set(Part.SUMMER, 0);
        if (zone instanceof Zone.Fixed(int offset)) {
          zone = new Zone.Fixed(offset + 3600);
        }
      }
      case MIDNIGHT_UTC -> {
        parts.setTime(0, 0, 0);
        setZone(Zone.UTC, true);
      }
      case TIME_FOLLOWS -> {
        require(parts.hasDate() && next != Shape.WORD && next != Shape.SIGNED);
        announced = word.meaning();
      }
      case JULIAN_DAY_FOLLOWS -> announced = word.meaning();
      case LABEL -> throw invalid();
      case MOVING -> throw DateTimeText.moving(field);
      case FILLER -> {}
    }
  }

  private void setZone(ZoneAbbreviation abbreviation) {
    setZone(abbreviation.zone(), abbreviation.season() != Season.ANY);
    switch (abbreviation.season()) {
      case STANDARD -> {}
      case SUMMER -> parts.set(Part.SUMMER, 0);
      case ANY -> parts.set(Part.CHANGING_ZONE, 0);
    }
  }

  private void setZone(Zone given, boolean takesSummer) {
    parts.set(Part.ZONE, 0);
    zone = given;
    zoneTakesSummer = takesSummer;
  }

  private boolean accept(Meaning meaning) {
    boolean found = announced == meaning;
    announced = found ? null : announced;
    return found;
  }

  private void readFraction(String field) {
    if (field.contains(".")) {
      parts.setFraction(micros(field));
    }
  }

  private static String whole(String field) {
    return field.contains(".") ? field.substring(0, field.indexOf('.')) : field;
  }

  private static double fraction(String field) {
    int point = field.indexOf('.');
    return point < 0 ? 0 : Double.parseDouble("0" + field.substring(point));
  }

  private static long micros(String field) {
    return (long) Math.rint(fraction(field) * MICROS_PER_SECOND);
  }

  private void require(boolean condition) {
    if (!condition) {
      throw invalid();
    }
  }

  private SqlException invalid() {
    return DateTimeText.invalid(kind, text);
  }
}
