package io.anabranch.checker.workload;

import com.google.common.base.Strings;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Row;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The workload's two tables and all the SQL on them. The prefix keeps runs on one cluster apart.
 */
record Tables(String prefix, int accounts, boolean large, boolean bulk) {
  /** The last accounts are kept for clients that would otherwise block the rest. */
  static final int RESERVED = 32;

  private static final int IDLE_PER_SHARD = 6000;
  private static final int LOAD_BATCH = 500;

  /** With their padding these are 330 MB, so that a build or a seed has many parts. */
  private static final int LARGE_IDLE_PER_SHARD = 80_000;

  private static final int PADDING_BYTES = 4096;
  private static final String COLUMNS =
      "account, version, balance, amount, trail, owner, epoch, heads, stamp";
  private static final String ACCOUNT_BASIS = "(version + balance)";

  String named(String sql) {
    return sql.replace("@", prefix + "_");
  }

  /** Picks an ordinary account, each about as likely as the inverse of its number. */
  long skewed(RandomGenerator random) {
    return (long) Math.pow(accounts - RESERVED, random.nextDouble());
  }

  /** Creates and fills the tables. */
  Event.Setup create(Session session) throws SQLException {
    int idle = (large ? LARGE_IDLE_PER_SHARD : IDLE_PER_SHARD) * session.positions().size();
    session.execute(
        named(
            "CREATE TABLE @accounts (account bigint PRIMARY KEY, version bigint NOT NULL DEFAULT 0, balance bigint NOT NULL DEFAULT 0, amount integer NOT NULL DEFAULT 0, trail text NOT NULL DEFAULT '', owner bigint NOT NULL DEFAULT 0, epoch integer NOT NULL DEFAULT 0, heads integer NOT NULL DEFAULT 0, tails integer NOT NULL DEFAULT 1, region integer NOT NULL DEFAULT 0, padding bytea, %s, CONSTRAINT @accounts_0 CHECK (amount <> -%d))"
                .formatted(stamp(ACCOUNT_BASIS, 0), Row.GENERATIONS)));
    session.execute(
        named(
            "CREATE TABLE @entries (account bigint, write_id bigint, amount bigint NOT NULL, %s, PRIMARY KEY (account, write_id), CONSTRAINT @entries_0 CHECK (write_id > 0))"
                .formatted(stamp("amount", 0))));
    session.execute(named("CREATE INDEX @by_amount_0 ON @accounts (amount)"));
    session.execute(named("CREATE UNIQUE INDEX @by_write ON @entries (write_id, account)"));
    load(session, 0, accounts, 0);
    load(session, accounts, accounts + idle, large ? PADDING_BYTES : 0);
    return new Event.Setup(
        Event.Setup.FORMAT,
        session.query(
            row -> row.getInt(1),
            named(
                "SELECT anabranch_shard_of(account) FROM @accounts WHERE account < ? ORDER BY account"),
            accounts),
        idle);
  }

  private void load(Session session, int from, int until, int paddingBytes) throws SQLException {
    var random = new SplittableRandom(from);
    for (int first = from; first < until; first += LOAD_BATCH) {
      var values = new ArrayList<Object>();
      for (int account = first; account < Math.min(until, first + LOAD_BATCH); account++) {
        var padding = new byte[paddingBytes];
        random.nextBytes(padding);
        values.addAll(List.of(account, padding));
      }
      session.execute(
          named("INSERT INTO @accounts (account, padding) VALUES ")
              + String.join(",", Collections.nCopies(values.size() / 2, "(?, ?)")),
          values.toArray());
    }
  }

  /** Finds the columns of the accounts' primary key in a database's DDL. */
  List<String> primaryKey(String schema) {
    Matcher key =
        Pattern.compile(named("(?s)TABLE @accounts .*?PRIMARY KEY \\((.*?)\\)")).matcher(schema);
    return key.find() ? List.of(key.group(1).split(", ")) : List.of();
  }

  /**
   * Returns the DDL from one generation to another. Each ALTER drops or renames a constraint, so
   * that repeating it after an unknown outcome fails and cannot apply it twice.
   */
  List<String> edits(Event.Generation from, Event.Generation to) {
    int old = from.number();
    int next = to.number();
    String rewrite = to.epoch() > from.epoch() ? ", ALTER epoch TYPE integer USING epoch + 1" : "";
    boolean renames = to.renamed() != from.renamed();
    boolean rekeys = to.rekeyed() != from.rekeyed();
    String accountsKey =
        rekeys ? key("accounts", to.rekeyed() ? "account, region" : "account") : "";
    String entriesKey =
        rekeys
            ? key("entries", to.rekeyed() ? "write_id, amount, account" : "account, write_id")
            : "";
    String width = next % 2 == 0 ? "integer" : "bigint";
    // A branch copies a table to divide a numeric, so the faults meet copied and computed rows.
    String entryBasis = next % 2 == 0 ? "amount" : "amount / 1.0";
    String check = "@accounts_" + next;
    String exchange =
        Stream.of(
                "CONSTRAINT @draft TO " + check,
                "heads TO spare",
                "tails TO heads",
                "spare TO tails")
            .map(rename -> "ALTER TABLE @accounts RENAME " + rename)
            .collect(Collectors.joining("; "));
    return Stream.of(
            "ALTER TABLE @accounts DROP CONSTRAINT @accounts_%d, DROP COLUMN stamp, ADD COLUMN %s, ALTER amount TYPE %s, ADD CONSTRAINT %s CHECK (amount <> -%d)%s"
                .formatted(
                    old,
                    stamp(ACCOUNT_BASIS, next),
                    width,
                    renames ? "@draft" : check,
                    next,
                    rewrite + accountsKey),
            renames ? exchange : "",
            "ALTER TABLE @entries DROP CONSTRAINT @entries_%d, DROP COLUMN stamp, ADD COLUMN %s, ADD CONSTRAINT @entries_%d CHECK (write_id > -%d)%s"
                .formatted(old, stamp(entryBasis, next), next, next, entriesKey),
            "CREATE UNIQUE INDEX IF NOT EXISTS @by_amount_%d ON @accounts (amount, %s, account)"
                .formatted(next, next % 2 == 0 ? "version" : "balance"),
            "DROP INDEX IF EXISTS @by_amount_%d".formatted(old),
            // A branch builds this after the statement has returned, which some faults aim at.
            "CREATE INDEX IF NOT EXISTS @by_stamp_%d ON @entries (stamp)".formatted(next),
            // Large commits and slow COPYs then cross the swap of their own tables.
            bulk ? "ALTER TABLE @bulk ALTER last TYPE " + width + copied("id", next) : "",
            bulk
                ? "ALTER TABLE @loads ALTER number TYPE %1$s, ALTER echo TYPE %1$s%2$s"
                    .formatted(width, copied("line", next))
                : "")
        .filter(sql -> !sql.isEmpty())
        .map(this::named)
        .toList();
  }

  /** Runs one leg of a write, adding what each statement returns as soon as it does. */
  void apply(Session session, long write, Event.Leg leg, List<Row> returned) throws SQLException {
    String id = Strings.padStart(Long.toString(write), Row.Account.ID_DIGITS, '0');
    returned.addAll(
        session.query(
            Tables::account,
            named(
                "UPDATE @accounts SET version = version + 1, balance = balance + ?, amount = ?, trail = left(? || trail, "
                    + Row.Account.TRAIL_LENGTH
                    + ") WHERE account = ? RETURNING "
                    + COLUMNS),
            leg.delta(),
            leg.amount(),
            id,
            leg.account()));
    if (leg.addsEntry()) {
      returned.addAll(
          session.query(
              Tables::entry,
              named(
                  "INSERT INTO @entries (account, write_id, amount) VALUES (?, ?, ?) RETURNING *"),
              leg.account(),
              write,
              leg.delta()));
    }
    if (leg.removesEntry() != 0) {
      returned.addAll(
          session.query(
              Tables::entry,
              named("DELETE FROM @entries WHERE account = ? AND write_id = ? RETURNING *"),
              leg.account(),
              leg.removesEntry()));
    }
  }

  List<Row> own(Session session, long write, long account) throws SQLException {
    return session.query(
        Tables::account,
        named("UPDATE @accounts SET owner = ? WHERE account = ? RETURNING " + COLUMNS),
        write,
        account);
  }

  List<Row> read(Session session, long account) throws SQLException {
    return session.query(
        Tables::account, named("SELECT " + COLUMNS + " FROM @accounts WHERE account = ?"), account);
  }

  /** Reads both tables by primary key, or through their other indexes. */
  List<Row> scan(Session session, boolean byIndex, long millisPerRow) throws SQLException {
    String where =
        byIndex ? " WHERE amount >= -" + Row.GENERATIONS + " AND account + 0" : " WHERE account";
    var rows =
        new ArrayList<Row>(
            session.query(
                row -> {
                  if (millisPerRow > 0) {
                    Patience.sleep(millisPerRow);
                  }
                  return account(row);
                },
                named("SELECT " + COLUMNS + " FROM @accounts" + where + " < " + accounts)));
    rows.addAll(
        session.query(
            row -> new Row.Idle(row.getLong(1), row.getLong(2), row.getInt(3), row.getLong(4)),
            named(
                "SELECT count(*), sum(account), epoch, stamp FROM @accounts"
                    + where
                    + " >= "
                    + accounts
                    + " GROUP BY epoch, stamp")));
    rows.addAll(
        session.query(
            Tables::entry,
            named("SELECT * FROM @entries" + (byIndex ? " WHERE write_id >= 0" : ""))));
    return rows;
  }

  private static String key(String table, String columns) {
    return ", DROP CONSTRAINT @%s_pkey, ADD PRIMARY KEY (%s)".formatted(table, columns);
  }

  /** A widening alone would copy no row. */
  private static String copied(String basis, int generation) {
    return generation % 2 == 0
        ? ", DROP COLUMN IF EXISTS copied"
        : ", ADD COLUMN IF NOT EXISTS copied integer GENERATED ALWAYS AS (%s) STORED"
            .formatted(basis);
  }

  private static String stamp(String basis, int generation) {
    return "stamp bigint GENERATED ALWAYS AS (%s * %d + %d) STORED"
        .formatted(basis, Row.GENERATIONS, generation);
  }

  private static Row account(ResultSet row) throws SQLException {
    return new Row.Account(
        row.getLong("account"),
        row.getLong("version"),
        row.getLong("balance"),
        row.getLong("amount"),
        row.getString("trail"),
        row.getLong("owner"),
        row.getInt("epoch"),
        row.getInt("heads"),
        row.getLong("stamp"));
  }

  private static Row entry(ResultSet row) throws SQLException {
    return new Row.Entry(
        row.getLong("account"),
        row.getLong("write_id"),
        row.getLong("amount"),
        row.getLong("stamp"));
  }
}
