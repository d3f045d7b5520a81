package io.anabranch.bench.workload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Lists;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads every row back, a few hundred accounts at a time, and holds it to the ledger. */
public final class Checker {
  private static final int ACCOUNTS_PER_QUERY = 250;
  private static final int QUERIES_PER_TASK = 8;
  private static final int MAX_EXAMPLES = 10;
  private static final int ATTEMPTS = 10;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /**
   * What a check found.
   *
   * @param wrong the rows that are missing, extra or changed, and the stale reads
   */
  public record Result(long rows, long wrong, List<String> examples) {
    public static final Result NONE = new Result(0, 0, List.of());

    public static Result wrong(String example) {
      return new Result(0, 1, List.of(example));
    }

    public Result plus(Result other) {
      return new Result(
          rows + other.rows,
          wrong + other.wrong,
          Stream.concat(examples.stream(), other.examples.stream()).limit(MAX_EXAMPLES).toList());
    }
  }

  private final Database database;
  private final int threads;
  private final LongConsumer progress;

  public Checker(Database database, int threads, LongConsumer progress) {
    this.database = database;
    this.threads = threads;
    this.progress = progress;
  }

  /** Compares every row, and a sample of index reads. The ledgers' writers must have stopped. */
  public Result check(List<Ledger> ledgers) {
    return scan(ledgers, false);
  }

  /** Enters in the ledgers the writes that earlier runs made, and checks all else. */
  public Result adopt(List<Ledger> ledgers) {
    return scan(ledgers, true);
  }

  private Result scan(List<Ledger> ledgers, boolean adopting) {
    AtomicReference<Result> total = new AtomicReference<>(Result.NONE);
    for (Ledger ledger : ledgers) {
      Parallel.forEach(
          Lists.partition(ledger.part().split(ACCOUNTS_PER_QUERY), QUERIES_PER_TASK),
          threads,
          task -> {
            try (ClientConnection session = new ClientConnection(database)) {
              for (Dataset.Part accounts : task) {
                progress.accept(
                    total
                        .accumulateAndGet(
                            scanPatiently(session, ledger, accounts, adopting), Result::plus)
                        .rows());
              }
            }
          });
    }
    return Objects.requireNonNull(total.get());
  }

  private static Result scanPatiently(
      ClientConnection session, Ledger ledger, Dataset.Part accounts, boolean adopting) {
    for (int attempt = 1; ; attempt++) {
      try {
        return scan(session, ledger, accounts, adopting);
      } catch (SQLException e) {
        if (attempt == ATTEMPTS || !ClientConnection.isPassing(e)) {
          throw Database.failure(e);
        }
        session.close();
        sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  private static Result scan(
      ClientConnection session, Ledger ledger, Dataset.Part accounts, boolean adopting)
      throws SQLException {
    PreparedStatement query =
        session.prepare(
            "SELECT * FROM " + accounts.table() + " WHERE account_id >= ? AND account_id < ?");
    query.setLong(1, accounts.first());
    query.setLong(2, accounts.end());
    Set<Long> seen = new HashSet<>();
    Result result = Result.NONE;
    long firstAccountPaid = 0;
    try (ResultSet row = query.executeQuery()) {
      int tax = taxColumn(row.getMetaData());
      while (row.next()) {
        Charge original = Charge.of(row.getLong(1), row.getInt(2));
        long key = Charge.key(original.account(), original.id());
        long amount = row.getLong(4);
        int status = Charge.STATUSES.indexOf(String.valueOf(row.getString(6)));
        if (adopting && !ledger.peek(key).allows(original, amount, status)) {
          ledger.adopt(key, amount - original.amount(), status);
        }
        if (!seen.add(mixed(key))
            || !ledger.peek(key).allows(original, amount, status)
            || !isUntouchedElsewhere(row, original)
            || (tax > 0 && row.getLong(tax) != amount / 5)) {
          result =
              result.plus(
                  Result.wrong(
                      name(accounts, key)
                          + " is extra or changed: amount "
                          + amount
                          + ", expected "
                          + (original.amount() + ledger.peek(key).added())));
        }
        firstAccountPaid += (original.account() == accounts.first() && status == 0) ? 1 : 0;
      }
    }
    return result
        .plus(new Result(seen.size(), 0, List.of()))
        .plus(missing(ledger, accounts, seen))
        .plus(checkIndex(session, accounts, firstAccountPaid));
  }

  /** Returns the place of the column that the standard change adds, or 0. */
  private static int taxColumn(ResultSetMetaData columns) throws SQLException {
    int place = columns.getColumnCount();
    while (place > 0 && !columns.getColumnName(place).equals("tax_cents")) {
      place--;
    }
    return place;
  }

  /** A packed key's own hash code is account XOR id, which would put most rows in a few buckets. */
  private static long mixed(long key) {
    return key * 0x9E3779B97F4A7C15L;
  }

  private static boolean isUntouchedElsewhere(ResultSet row, Charge original) throws SQLException {
    return row.getLong(3) == original.invoice()
        && original.currency().equals(row.getString(5))
        && original.createdAt().equals(row.getObject(7, LocalDateTime.class))
        && original.memo().equals(row.getString(8));
  }

  private static Result missing(Ledger ledger, Dataset.Part accounts, Set<Long> seen) {
    LongStream loaded =
        LongStream.range(0, accounts.rows())
            .map(i ->
                Charge.key(
                    accounts.first() + i / Charge.PER_ACCOUNT, (int) (i % Charge.PER_ACCOUNT) + 1));
    LongStream inserted =
        ledger.written(accounts).entrySet().stream()
            .filter(
                row -> Charge.idOf(row.getKey()) > Charge.PER_ACCOUNT && row.getValue().mustExist())
            .mapToLong(Map.Entry::getKey);
    return LongStream.concat(loaded, inserted)
        .filter(key -> !seen.contains(mixed(key)))
        .mapToObj(key -> Result.wrong(name(accounts, key) + " is missing"))
        .reduce(Result.NONE, Result::plus);
  }

  /** After the standard change this query reads the new index. */
  private static Result checkIndex(ClientConnection session, Dataset.Part accounts, long expected)
      throws SQLException {
    long found =
        Database.number(
            session.connection(),
            "SELECT count(*) FROM %s WHERE account_id = %d AND status = '%s'"
                .formatted(accounts.table(), accounts.first(), Charge.STATUSES.getFirst()));
    return found == expected
        ? Result.NONE
        : Result.wrong(
            "%s: account %d has %d paid charges by its index and %d by its rows"
                .formatted(accounts.table(), accounts.first(), found, expected));
  }

  static String name(Dataset.Part part, long key) {
    return part.table() + "(" + Charge.accountOf(key) + ", " + Charge.idOf(key) + ")";
  }
}
