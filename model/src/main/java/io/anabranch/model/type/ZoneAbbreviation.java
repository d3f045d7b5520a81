package io.anabranch.model.type;

import com.google.common.base.Splitter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One of the abbreviations that PostgreSQL knows by default.
 *
 * @param zone the offsets that it has stood for
 * @param region the zone whose days and months it follows
 */
record ZoneAbbreviation(Zone zone, Zone region, Season season) {
  /** The part of the year that it names. */
  enum Season {
    STANDARD,
    SUMMER,
    ANY
  }

  private static final String STANDARD =
      """
      -10:00 HST TAHT; -09:30 MART; -09:00 AKST GAMT; -08:00 PST; -07:00 MST; -06:00 CST GALT;
      -05:00 ACT COT EST PET; -04:00 AMT AST BOT; -03:30 NFT NST; -03:00 BRA BRT GFT PMST UYT WGT;
      -02:00 FNT; -01:00 AZOT EGT; +00:00 GMT UCT UT UTC WET Z ZULU; +01:00 CET MET MEZ WAT;
      +02:00 EET IST SAST; +03:00 EAT FET; +03:30 IRT; +04:00 MUT RET SCT; +04:30 AFT;
      +05:00 MVT PKT TFT TJT UZT; +05:45 NPT; +06:00 ALMT BDT BTT XJT; +06:30 MMT;
      +07:00 CXT ICT WAST; +08:00 AWST BNT BORT CCT HKT MYT PHT; +08:45 ACWST;
      +09:00 JAYT JST KST PWT; +09:30 ACST CAST; +10:00 AEST CHUT DDUT LIGT MPT PGT TRUT YAPT;
      +10:30 LHST; +11:00 PONT VUT; +12:00 FJT GILT MHT NZST NZT TVT WAKT WFT; +12:45 CHAST;
      +13:00 TOT;
      """;

  private static final String SUMMER =
      """
      -08:00 AKDT; -07:00 PDT; -06:00 MDT; -05:00 CDT; -04:00 EDT; -03:00 ADT CLST PYST;
      -02:30 NDT; -02:00 BRST PMDT UYST WGST; -01:00 FNST; +00:00 AZOST EGST; +01:00 BST WETDST;
      +02:00 BDST CEST CETDST MEST MESZ METDST; +03:00 EEST EETDST IDT; +04:00 MSD; +05:00 MUST;
      +06:00 KGST PKST UZST YEKST; +07:00 ALMST; +08:00 WADT; +09:00 AWSST ULAST WDT; +10:00 KDT;
      +10:30 ACDT ACSST CADT SADT; +11:00 AEDT AESST; +13:00 FJST NZDT; +13:45 CHADT;
      """;

  /** These stand for whatever the region's clocks showed at the time. */
  private static final String REGIONAL =
      """
      America/Argentina/Buenos_Aires ARST ART; America/Asuncion PYT; America/Caracas VET;
      America/Guyana GYT; America/Santiago CLT; Antarctica/Davis DAVT; Antarctica/Mawson MAWT;
      Asia/Anadyr ANAST ANAT; Asia/Ashgabat TMT; Asia/Baku AZST AZT; Asia/Bishkek KGT;
      Asia/Colombo LKT; Asia/Irkutsk IRKST IRKT; Asia/Kamchatka PETST PETT;
      Asia/Krasnoyarsk KRAST KRAT; Asia/Magadan MAGST MAGT; Asia/Novosibirsk NOVST NOVT;
      Asia/Omsk OMSST OMST; Asia/Singapore SGT; Asia/Tbilisi GEST GET; Asia/Ulaanbaatar ULAT;
      Asia/Vladivostok VLAST VLAT; Asia/Yakutsk YAKST YAKT; Asia/Yekaterinburg YEKT;
      Asia/Yerevan AMST; Atlantic/Stanley FKST FKT; Australia/Lord_Howe LHDT;
      Europe/Volgograd VOLT; Indian/Chagos IOT; Pacific/Easter EASST EAST; Pacific/Fakaofo TKT;
      Pacific/Kiritimati LINT; Pacific/Kosrae KOST; Pacific/Niue NUT; Pacific/Rarotonga CKT;
      """;

  private static final Map<String, ZoneAbbreviation> FIXED = fixed();

  /** Finds an abbreviation that is given in lower case. */
  static Optional<ZoneAbbreviation> named(String name) {
    return Optional.ofNullable(FIXED.get(name))
        .or(() -> Optional.ofNullable(Regional.BY_NAME.get(name)));
  }

  static Stream<String> regionalNames() {
    return Regional.BY_NAME.keySet().stream();
  }

  private static Map<String, ZoneAbbreviation> fixed() {
    Map<String, ZoneAbbreviation> names = read(STANDARD, offset -> of(offset, Season.STANDARD));
    names.putAll(read(SUMMER, offset -> of(offset, Season.SUMMER)));
    return names;
  }

  private static ZoneAbbreviation of(String id, Season season) {
    Zone zone = Zone.of(ZoneId.of(id));
    return new ZoneAbbreviation(zone, zone, season);
  }

  private static Map<String, ZoneAbbreviation> read(
      String table, Function<String, ZoneAbbreviation> meaning) {
    Map<String, ZoneAbbreviation> names = new HashMap<>();
    for (String entry : Splitter.on(';').trimResults().omitEmptyStrings().split(table)) {
      List<String> words = Splitter.on(' ').splitToList(entry);
      for (String name : words.subList(1, words.size())) {
        names.put(name.toLowerCase(Locale.ROOT), meaning.apply(words.getFirst()));
      }
    }
    return names;
  }

  /** Loaded on first use, since it reads the JDK's rules. */
  private static final class Regional {
    static final Map<String, ZoneAbbreviation> BY_NAME = read(REGIONAL, Regional::following);

    private static ZoneAbbreviation following(String id) {
      Zone region = Zone.of(ZoneId.of(id));
      return new ZoneAbbreviation(new ByReading(region), region, Season.ANY);
    }

    static {
      Zone moscow = Zone.of(ZoneId.of("Europe/Moscow"));
      BY_NAME.put("msk", new ZoneAbbreviation(new MoscowStandard(moscow), moscow, Season.ANY));
    }
  }

  /**
   * PostgreSQL finds the offset from the region's clock, so a repeated hour takes the later one.
   */
  private record ByReading(Zone region) implements Zone.OfRegion {
    @Override
    public Zone following(ZoneRules other) {
      return new ByReading(Zone.of(other));
    }

    @Override
    public int offsetAt(long instant) {
      return offsetOfReading(instant + region.offsetAt(instant));
    }

    @Override
    public int offsetOfReading(long reading) {
      return region.offsetOfReading(reading);
    }
  }

  /** MSK leaves out Moscow's summer time. It is UTC+3, but was UTC+4 for three and a half years. */
  private record MoscowStandard(Zone moscow) implements Zone.OfRegion {
    private static final long RAISED = Instant.parse("2011-03-26T23:00:00Z").getEpochSecond();
    private static final long LOWERED = Instant.parse("2014-10-25T22:00:00Z").getEpochSecond();

    @Override
    public Zone following(ZoneRules other) {
      return new MoscowStandard(Zone.of(other));
    }

    @Override
    public int offsetAt(long instant) {
      return (instant >= RAISED && instant < LOWERED ? 4 : 3) * 3600;
    }

    @Override
    public int offsetOfReading(long reading) {
      return offsetAt(reading - moscow.offsetOfReading(reading));
    }
  }
}
