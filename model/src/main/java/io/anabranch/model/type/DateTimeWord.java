package io.anabranch.model.type;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A word in a time's text that names no zone.
 *
 * @param place which of its kind it is, from 0
 */
record DateTimeWord(Meaning meaning, int place) {
  /** Each lists its words in order, with slashes between the spellings of one. */
  enum Meaning {
    MONTH(
        "jan/january feb/february mar/march apr/april may jun/june jul/july aug/august sep/sept/september oct/october nov/november dec/december"),
    WEEKDAY(
        "sun/sunday mon/monday tue/tues/tuesday wed/weds/wednesday thu/thur/thurs/thursday fri/friday sat/saturday"),
    HALF_DAY("am pm"),
    ERA("ad bc"),
    SUMMER("dst"),
    MIDNIGHT_UTC("allballs"),
    TIME_FOLLOWS("t"),
    JULIAN_DAY_FOLLOWS("j/jd/julian"),
    /** Labels as in Y2001M12D27, which PostgreSQL 16 dropped and which are not read here. */
    LABEL("y m d h mm s dow doy isodow isoyear"),
    MOVING("now today tomorrow yesterday"),
    FILLER("at on");

    private final String words;

    Meaning(String words) {
      this.words = words;
    }
  }

  private static final Map<String, DateTimeWord> BY_SPELLING = new HashMap<>();

  static {
    for (Meaning meaning : Meaning.values()) {
      int place = 0;
      for (String spellings : Splitter.on(' ').split(meaning.words)) {
        DateTimeWord word = new DateTimeWord(meaning, place++);
        Splitter.on('/').split(spellings).forEach(spelling -> BY_SPELLING.put(spelling, word));
      }
    }
  }

  static @Nullable DateTimeWord of(String spelling) {
    return BY_SPELLING.get(spelling);
  }
}
