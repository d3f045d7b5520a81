package io.anabranch.model.regex;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.anabranch.base.SqlException;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;

/** A compiled regular expression. Matching never backtracks. */
public final class Regex {
  /** The cache holds at most so many states, and counts a pattern as no fewer than 1,000. */
  private static final int CACHED_STATES = 256_000;

  private static final int LEAST_WEIGHT = 1_000;

  /** Laziness, options, named sets and most escapes mean something else to RE2. */
  private static final Pattern READ_DIFFERENTLY =
      Pattern.compile("[*+?}]\\?|\\(\\?[^:]|\\[[:.=]|\\\\[\\p{Alnum}&&[^dDnrt]]|\\{\\d*,?0\\d");

  private static final Cache<Key, Regex> COMPILED =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHED_STATES)
          .<Key, Regex>weigher((_, regex) -> Math.max(regex.states, LEAST_WEIGHT))
          .build();

  private record Key(String source, boolean ignoreCase, boolean revised) {}

  private final BiFunction<String, LongConsumer, Search> searches;
  private final int states;

  private Regex(Key key) {
    if (key.revised()) {
      RegexParser parser = new RegexParser(key.source(), key.ignoreCase());
      Automaton automaton = new Automaton(parser.parse());
      searches = (text, steps) -> new PostgresSearch(automaton, parser.groupCount(), text, steps);
      states = automaton.size();
    } else {
      searches = new Re2Translation(key.source(), key.ignoreCase())::search;
      states = 0;
    }
  }

  /**
   * Compiles a pattern, or finds it among the recent ones.
   *
   * @param revised false for RE2's reading, which stored expressions may depend on
   */
  public static Regex of(String source, String flags, boolean revised) {
    if (!flags.chars().allMatch(flag -> flag == 'i' || flag == 'c')) {
      throw SqlException.unsupported("the regular expression option \"" + flags + "\"");
    }
    Key key = new Key(source, flags.endsWith("i"), revised);
    Regex regex = COMPILED.getIfPresent(key);
    if (regex == null) {
      regex = new Regex(key);
      COMPILED.put(key, regex);
    }
    return regex;
  }

  /** Returns whether RE2 may find other matches than PostgreSQL, or only one of them accepts it. */
  public static boolean differsInRe2(String source) {
    if (READ_DIFFERENTLY.matcher(source).find()) {
      return true;
    }
    try {
      return of(source, "", true).search("", _ -> {}).groupCount()
          != of(source, "", false).search("", _ -> {}).groupCount();
    } catch (SqlException _) {
      return true;
    }
  }

  /** Starts a search, which reports its steps as it goes, and which the consumer may thus stop. */
  public Search search(String text, LongConsumer steps) {
    return searches.apply(text, steps);
  }
}
