package io.anabranch.model.type;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.anabranch.base.Bytes;
import io.anabranch.base.Shared;
import io.anabranch.base.Wire;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The rules that some regions had at one time, for what must give the same results after a JDK
 * update has changed them.
 *
 * @param packed the regions, encoded and deflated, since each expression has a copy of its own
 */
@Shared
public record RecordedZones(Bytes packed) {
  private record Contents(List<Region> regions) {}

  /** Encoded rules, and the names that stand for them, in lower case. */
  public record Region(List<String> names, Bytes rules) {}

  /** The stored form of a region's rules. Offsets and times are in seconds. */
  private record Rules(int firstOffset, List<Change> changes, List<Yearly> later) {}

  private record Change(long sinceLast, int offset) {}

  /** A change that comes every year, in the terms of {@link ZoneOffsetTransitionRule}. */
  private record Yearly(
      int month,
      int dayOfMonth,
      @Nullable Integer dayOfWeek,
      int time,
      boolean endOfDay,
      String clock,
      int standard,
      int before,
      int after) {}

  private record Loaded(Map<String, Supplier<ZoneRules>> byName, Supplier<Boolean> current) {}

  /** Weak keys are compared by identity, which spares each row a hash of all the rules. */
  private static final LoadingCache<Bytes, Loaded> LOADED =
      CacheBuilder.newBuilder()
          .weakKeys()
          .build(CacheLoader.from(packed -> load(new RecordedZones(packed).regions())));

  private static final Supplier<RecordedZones> ALL =
      Suppliers.memoize(
          () -> of(present(Stream.concat(Regions.names(), ZoneAbbreviation.regionalNames()))));

  public static RecordedZones of(List<Region> regions) {
    var packed = new ByteArrayOutputStream();
    try (var out = new DeflaterOutputStream(packed)) {
      out.write(Wire.encode(Contents.class, new Contents(regions)).array());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new RecordedZones(Bytes.wrap(packed.toByteArray()));
  }

  /** Records the JDK's rules for a zone, unless it follows no region. */
  public static Optional<RecordedZones> of(String name) {
    return Optional.of(present(Stream.of(name)))
        .filter(regions -> !regions.isEmpty())
        .map(RecordedZones::of);
  }

  /** Records the JDK's rules for all regions. */
  public static RecordedZones ofAll() {
    return ALL.get();
  }

  public List<Region> regions() {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed.array()))) {
      return Wire.decode(Contents.class, Bytes.wrap(in.readAllBytes())).regions();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a zone as it was, given what its name means today. */
  public Zone asRecorded(String name, Zone today) {
    Supplier<ZoneRules> rules = LOADED.getUnchecked(packed).byName().get(key(name));
    return rules != null && today instanceof Zone.OfRegion zone
        ? zone.following(rules.get())
        : today;
  }

  /** Returns whether this JDK has the same rules. */
  public boolean areCurrent() {
    return LOADED.getUnchecked(packed).current().get();
  }

  private static String key(String name) {
    return name.substring(name.startsWith(":") ? 1 : 0).toLowerCase(Locale.ROOT);
  }

  private static List<Region> present(Stream<String> names) {
    Map<Bytes, List<String>> byRules = new LinkedHashMap<>();
    names
        .map(RecordedZones::key)
        .distinct()
        .sorted()
        .forEach(name ->
            TimeZones.regionRules(name)
                .ifPresent(rules ->
                    byRules.computeIfAbsent(encode(rules), _ -> new ArrayList<>()).add(name)));
    return byRules.entrySet().stream()
        .map(entry -> new Region(List.copyOf(entry.getValue()), entry.getKey()))
        .toList();
  }

  private static Loaded load(List<Region> regions) {
    Map<String, Supplier<ZoneRules>> byName = new HashMap<>();
    for (Region region : regions) {
      Supplier<ZoneRules> rules = Suppliers.memoize(() -> decode(region.rules()));
      region.names().forEach(name -> byName.put(name, rules));
    }
    return new Loaded(
        byName, Suppliers.memoize(() -> present(byName.keySet().stream()).equals(regions)));
  }

  private static Bytes encode(ZoneRules rules) {
    var changes = new ArrayList<Change>();
    long last = 0;
    for (ZoneOffsetTransition change : rules.getTransitions()) {
      changes.add(
          new Change(change.toEpochSecond() - last, change.getOffsetAfter().getTotalSeconds()));
      last = change.toEpochSecond();
    }
    List<Yearly> later =
        rules.getTransitionRules().stream()
            .map(rule ->
                new Yearly(
                    rule.getMonth().getValue(),
                    rule.getDayOfMonthIndicator(),
                    rule.getDayOfWeek() == null ? null : rule.getDayOfWeek().getValue(),
                    rule.getLocalTime().toSecondOfDay(),
                    rule.isMidnightEndOfDay(),
                    rule.getTimeDefinition().name(),
                    rule.getStandardOffset().getTotalSeconds(),
                    rule.getOffsetBefore().getTotalSeconds(),
                    rule.getOffsetAfter().getTotalSeconds()))
            .toList();
    return Wire.encode(
        Rules.class, new Rules(rules.getOffset(Instant.MIN).getTotalSeconds(), changes, later));
  }

  private static ZoneRules decode(Bytes encoded) {
    Rules rules = Wire.decode(Rules.class, encoded);
    ZoneOffset first = ZoneOffset.ofTotalSeconds(rules.firstOffset());
    var changes = new ArrayList<ZoneOffsetTransition>();
    ZoneOffset before = first;
    long at = 0;
    for (Change change : rules.changes()) {
      at += change.sinceLast();
      ZoneOffset after = ZoneOffset.ofTotalSeconds(change.offset());
      changes.add(
          ZoneOffsetTransition.of(LocalDateTime.ofEpochSecond(at, 0, before), before, after));
      before = after;
    }
    List<ZoneOffsetTransitionRule> later =
        rules.later().stream()
            .map(rule ->
                ZoneOffsetTransitionRule.of(
                    Month.of(rule.month()),
                    rule.dayOfMonth(),
                    rule.dayOfWeek() == null ? null : DayOfWeek.of(rule.dayOfWeek()),
                    LocalTime.ofSecondOfDay(rule.time()),
                    rule.endOfDay(),
                    TimeDefinition.valueOf(rule.clock()),
                    ZoneOffset.ofTotalSeconds(rule.standard()),
                    ZoneOffset.ofTotalSeconds(rule.before()),
                    ZoneOffset.ofTotalSeconds(rule.after())))
            .toList();
    return ZoneRules.of(first, first, List.of(), changes, later);
  }
}
