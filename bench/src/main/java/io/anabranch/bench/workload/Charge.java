package io.anabranch.bench.workload;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A row of the standard table as it is first written. It is a pure function of its key, so the
 * check needs to remember only what changed.
 */
public record Charge(
    long account,
    int id,
    long invoice,
    int amount,
    String currency,
    int status,
    LocalDateTime createdAt,
    String memo) {
  /** Each account is loaded with this many charges, numbered from 1. */
  public static final int PER_ACCOUNT = 100;

  /** About what a row takes as COPY text, by which rows per second become bytes per second. */
  public static final int BYTES = 100;

  public static final String COLUMNS =
      "account_id, charge_id, invoice_id, amount_cents, currency, status, created_at, memo";
  static final List<String> STATUSES =
      List.of("paid", "invoiced", "pending", "overdue", "disputed", "refunded");

  private static final List<String> CURRENCIES = List.of("USD", "EUR", "GBP", "CNY", "SGD", "JPY");
  private static final List<String> SERVICES =
      List.of(
          "Freight",
          "Fuel surcharge",
          "Demurrage",
          "Drayage",
          "Customs",
          "Handling",
          "Detention",
          "Storage",
          "Insurance",
          "Reefer power");
  private static final List<String> PORTS =
      List.of(
          "CNSHA", "SGSIN", "NLRTM", "USLAX", "DEHAM", "BEANR", "KRPUS", "AEJEA", "USNYC", "HKHKG",
          "ESVLC", "GBFXT", "BRSSZ", "INNSA", "JPTYO", "ZADUR");
  private static final List<String> CONTAINER_OWNERS =
      List.of("MSKU", "MSCU", "CMAU", "HLXU", "TGHU", "OOLU");
  private static final LocalDateTime FIRST_CHARGE = LocalDateTime.of(2023, 1, 1, 0, 0);
  private static final int CHARGES_PER_INVOICE = 8;
  private static final int SECONDS_BETWEEN_CHARGES = 600_000;

  public static Charge of(long account, int id) {
    SplittableRandom random = new SplittableRandom(key(account, id));
    String memo =
        SERVICES.get(skewed(random, SERVICES.size()))
            + " "
            + PORTS.get(skewed(random, PORTS.size()))
            + "-"
            + PORTS.get(random.nextInt(PORTS.size()))
            + " BL"
            + random.nextInt(100_000_000, 1_000_000_000)
            + " "
            + CONTAINER_OWNERS.get(skewed(random, CONTAINER_OWNERS.size()))
            + random.nextInt(1_000_000, 10_000_000);
    return new Charge(
        account,
        id,
        account * 1000 + id / CHARGES_PER_INVOICE,
        (int) StrictMath.exp(random.nextDouble(6, 14)),
        CURRENCIES.get(skewed(new SplittableRandom(account), CURRENCIES.size())),
        skewed(random, STATUSES.size()),
        FIRST_CHARGE.plusSeconds(
            (long) Math.min(id, PER_ACCOUNT) * SECONDS_BETWEEN_CHARGES
                + random.nextInt(SECONDS_BETWEEN_CHARGES)),
        memo);
  }

  /** Draws an index, the low ones more often. */
  private static int skewed(SplittableRandom random, int bound) {
    return random.nextInt(1 + random.nextInt(bound));
  }

  /** Packs a primary key into a number that sorts as it does. */
  static long key(long account, int id) {
    return (account << Integer.SIZE) | id;
  }

  static long accountOf(long key) {
    return key >>> Integer.SIZE;
  }

  static int idOf(long key) {
    return (int) key;
  }

  public static String insertInto(String table) {
    return "INSERT INTO " + table + " (" + COLUMNS + ") VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
  }

  public PreparedStatement bind(PreparedStatement insert) throws SQLException {
    insert.setLong(1, account);
    insert.setInt(2, id);
    insert.setLong(3, invoice);
    insert.setInt(4, amount);
    insert.setString(5, currency);
    insert.setString(6, STATUSES.get(status));
    insert.setObject(7, createdAt);
    insert.setString(8, memo);
    return insert;
  }

  /** Appends the row as a line of COPY's text format. */
  void appendTo(StringBuilder out) {
    out.append(account)
        .append('\t')
        .append(id)
        .append('\t')
        .append(invoice)
        .append('\t')
        .append(amount)
        .append('\t')
        .append(currency)
        .append('\t')
        .append(STATUSES.get(status))
        .append('\t')
        .append(createdAt.toLocalDate())
        .append(' ')
        .append(createdAt.toLocalTime())
        .append(createdAt.getSecond() == 0 ? ":00\t" : "\t")
        .append(memo)
        .append('\n');
  }
}
