package io.anabranch.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The benchmark's tables, and the slice of their accounts that this machine loads, writes and
 * checks.
 *
 * @param rows the rows of the large table, over all slices
 * @param crowded whether other tables hold four times as many rows
 * @param slice this machine's slice, from 0
 */
public record Dataset(long rows, int sideTables, boolean crowded, int slice, int slices) {
  public static final String MAIN_TABLE = "charges";

  private static final int SIDE_TABLE_RATIO = 1000;

  /** Each is half as large as the main table, which a seed would therefore bring last. */
  private static final int ARCHIVES = 8;

  public Dataset(long rows, int sideTables, int slice, int slices) {
    this(rows, sideTables, false, slice, slices);
  }

  /** One table's accounts from {@code first} up to {@code end}, exclusive. */
  public record Part(String table, long first, long end) {
    public long rows() {
      return (end - first) * Charge.PER_ACCOUNT;
    }

    public List<Part> split(int accounts) {
      return LongStream.iterate(first, from -> from < end, from -> from + accounts)
          .mapToObj(from -> new Part(table, from, Math.min(from + accounts, end)))
          .toList();
    }
  }

  public static String sideTable(int number) {
    return "side_charges_" + number;
  }

  /** Returns this slice of each table, the large one first. Accounts start at 1. */
  public List<Part> parts() {
    long accounts = rows / Charge.PER_ACCOUNT;
    List<Part> parts = new ArrayList<>(List.of(part(MAIN_TABLE, accounts)));
    for (int number = 1; number <= sideTables; number++) {
      parts.add(part(sideTable(number), Math.max(accounts / SIDE_TABLE_RATIO, slices)));
    }
    for (int number = 1; crowded && number <= ARCHIVES; number++) {
      parts.add(part("archived_charges_" + number, Math.max(accounts / 2, slices)));
    }
    return parts;
  }

  public long sliceRows() {
    return parts().stream().mapToLong(Part::rows).sum();
  }

  private Part part(String table, long accounts) {
    return new Part(table, 1 + accounts * slice / slices, 1 + accounts * (slice + 1) / slices);
  }

  /** Returns the statements that make the tables. */
  public List<String> definition() {
    return parts().stream().flatMap(part -> definition(part.table()).stream()).toList();
  }

  public static List<String> definition(String table) {
    return List.of(
        "CREATE TABLE "
            + table
            + " (account_id bigint, charge_id int, invoice_id bigint, amount_cents int, currency char(3), status varchar(16), created_at timestamp, memo varchar(64), PRIMARY KEY (account_id, charge_id))",
        "CREATE INDEX " + table + "_by_invoice ON " + table + " (account_id, invoice_id)");
  }
}
