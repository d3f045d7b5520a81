package io.anabranch.gateway.session;

import io.anabranch.model.schema.TablePlacement;
import io.anabranch.model.type.IsoIntervals;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Zone;
import io.anabranch.protocol.control.DdlRequests;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/** The values of all settings. It is immutable, so a rollback just takes an earlier one. */
public final class Settings {
  public static final Settings INITIAL = new Settings(Map.of());

  private final Map<Setting, String> changed;
  private final Zone zone;
  private final Duration statementTimeout;
  private final Duration lockTimeout;
  private final Duration idleInTransactionTimeout;

  private Settings(Map<Setting, String> changed) {
    this.changed = changed;
    Zone named = TimeZones.ofSession(get(Setting.TIME_ZONE));
    this.zone = isoIntervals() ? new IsoIntervals(named) : named;
    this.statementTimeout = Setting.duration(get(Setting.STATEMENT_TIMEOUT));
    this.lockTimeout = Setting.duration(get(Setting.LOCK_TIMEOUT));
    this.idleInTransactionTimeout =
        Setting.duration(get(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT));
  }

  public String get(Setting setting) {
    String value = changed.get(setting);
    if (value != null) {
      return value;
    }
    if (setting == Setting.TRANSACTION_ISOLATION) {
      return get(Setting.DEFAULT_TRANSACTION_ISOLATION);
    }
    return setting == Setting.TRANSACTION_READ_ONLY
        ? get(Setting.DEFAULT_TRANSACTION_READ_ONLY)
        : setting.initial();
  }

  public Settings with(Setting setting, String value) {
    Map<Setting, String> copy = new EnumMap<>(Setting.class);
    copy.putAll(changed);
    copy.put(setting, setting.accept(value));
    return new Settings(copy);
  }

  /** Takes the isolation level and the access mode from other settings. */
  Settings withModesOf(Settings other) {
    return with(Setting.TRANSACTION_ISOLATION, other.get(Setting.TRANSACTION_ISOLATION))
        .with(Setting.TRANSACTION_READ_ONLY, other.get(Setting.TRANSACTION_READ_ONLY));
  }

  /** Returns the length of the values that differ from the earlier ones. */
  long charactersBeyond(Settings earlier) {
    return changed.entrySet().stream()
        .filter(entry -> !entry.getValue().equals(earlier.changed.get(entry.getKey())))
        .mapToLong(entry -> entry.getValue().length())
        .sum();
  }

  /** Returns a DDL statement with the settings that decide its meaning. */
  DdlRequests.Statement ddl(String text) {
    return new DdlRequests.Statement(
        text,
        get(Setting.TIME_ZONE),
        isoIntervals(),
        TablePlacement.named(get(Setting.PLACEMENT)),
        migration(),
        loading());
  }

  boolean isoIntervals() {
    return get(Setting.INTERVAL_STYLE).equals("iso_8601");
  }

  boolean loading() {
    return get(Setting.LOADING).equals("on");
  }

  boolean migration() {
    return get(Setting.MIGRATION).equals("on");
  }

  public boolean hasEmptySearchPath() {
    return get(Setting.SEARCH_PATH).isEmpty() || get(Setting.SEARCH_PATH).equals("\"\"");
  }

  /**
   * Returns whether the client has made the setting that only pg_dump makes. Its name would not
   * tell, since a URL may set another.
   */
  public boolean areOfDump() {
    return get(Setting.SYNCHRONIZE_SEQSCANS).equals("off");
  }

  public Zone zone() {
    return zone;
  }

  /** Returns zero for no limit. */
  public Duration statementTimeout() {
    return statementTimeout;
  }

  /** Returns zero for no limit. */
  public Duration idleInTransactionTimeout() {
    return idleInTransactionTimeout;
  }

  /** Returns zero for no limit. */
  Duration lockTimeout() {
    return lockTimeout;
  }

  public boolean readOnly() {
    return get(Setting.TRANSACTION_READ_ONLY).equals("on");
  }

  /** Returns whether client_min_messages lets notices through. */
  public boolean wantsNotices() {
    return wantsWarnings() && !get(Setting.CLIENT_MIN_MESSAGES).equals("warning");
  }

  public boolean wantsWarnings() {
    return !get(Setting.CLIENT_MIN_MESSAGES).equals("error");
  }
}
