package io.anabranch.bench.workload;

import io.anabranch.bench.workload.Ledger.Outcome;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.type.Type;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** The live load: skewed updates, inserts and reads, each entered in its table's ledger. */
public final class Traffic implements AutoCloseable {
  /** A prime above any slice's row count, by which popular rows are scattered over the table. */
  private static final long SCATTER = 2_654_435_761L;

  private static final int MAX_AMOUNT_ADDED = 100;
  private static final int ROWS_OF_A_RANGE = 20;

  private final Mix mix;
  private final List<Target> targets;
  private final AtomicReference<Checker.Result> surprises =
      new AtomicReference<>(Checker.Result.NONE);
  private final LatencyLog log;
  private final SlowWriteLog slowWrites;
  private final Pacer reads;
  private final Pacer writes;

  /** A table, with its statements and its distribution of keys. */
  private record Target(
      Ledger ledger,
      DiscreteSampler ranks,
      String insert,
      String update,
      String select,
      String range,
      String join) {
    static Target of(Ledger ledger, double skew) {
      String table = ledger.part().table();
      String byKey = " WHERE account_id = ? AND charge_id = ?";
      return new Target(
          ledger,
          RejectionInversionZipfSampler.of(
              () -> ThreadLocalRandom.current().nextLong(),
              Math.toIntExact(ledger.part().rows()),
              skew),
          Charge.insertInto(table),
          "UPDATE " + table + " SET amount_cents = amount_cents + ?, status = ?" + byKey,
          "SELECT amount_cents, status, memo, charge_id FROM " + table + byKey,
          """
          SELECT amount_cents, status, memo, charge_id FROM %s
          WHERE account_id = ? AND charge_id >= ? ORDER BY charge_id LIMIT %d\
          """
              .formatted(table, ROWS_OF_A_RANGE),
          """
          SELECT b.amount_cents, b.status, b.memo, b.charge_id
          FROM %1$s a JOIN %1$s b ON b.account_id = a.account_id AND b.invoice_id = a.invoice_id
          WHERE a.account_id = ? AND a.charge_id = ?\
          """
              .formatted(table));
    }
  }

  private record Update(long key, int amount, int status, Ledger.Row row, int ticket) {}

  /** Starts the load. The first ledger is the large table's. */
  public Traffic(
      Database database, List<Ledger> ledgers, Mix mix, LatencyLog log, SlowWriteLog slowWrites) {
    this.mix = mix;
    this.log = log;
    this.slowWrites = slowWrites;
    targets = ledgers.stream().map(ledger -> Target.of(ledger, mix.skew())).toList();
    reads =
        new Pacer(
            database,
            (int) Math.ceil(mix.connections() * Math.min(2, mix.readsForAWrite())),
            mix.writesPerSecond() * mix.readsForAWrite(),
            log.series(LatencyLog.Kind.READ),
            this::read);
    writes = new Pacer(database, mix.connections(), mix.writesPerSecond(), this::nextWrite);
  }

  /** Changes the rate of writes, and that of reads with it. */
  public void setRate(double writesPerSecond) {
    writes.setRate(writesPerSecond);
    reads.setRate(writesPerSecond * mix.readsForAWrite());
  }

  /**
   * Returns the answers that were wrong as they came: stale reads, and updates that found no row.
   */
  public Checker.Result surprises() {
    return Objects.requireNonNull(surprises.get());
  }

  private Pacer.Request nextWrite() {
    RandomGenerator random = ThreadLocalRandom.current();
    Target target =
        (targets.size() > 1 && random.nextDouble() < Mix.SIDE_TABLES)
            ? targets.get(random.nextInt(1, targets.size()))
            : targets.getFirst();
    long key = key(target);
    if (random.nextDouble() < mix.crossShard()) {
      // Rows are locked in key order, so these transactions cannot deadlock.
      long[] keys = LongStream.of(key, key(target)).distinct().sorted().toArray();
      return write(SlowWriteLog.Kind.TRANSFER, session -> update(session, target, keys), keys);
    }
    return random.nextDouble() < Mix.INSERTS
        ? write(SlowWriteLog.Kind.INSERT, session -> insert(session, target, key), key)
        : write(SlowWriteLog.Kind.UPDATE, session -> update(session, target, key), key);
  }

  private Pacer.Request write(SlowWriteLog.Kind kind, Pacer.Work work, long... keys) {
    boolean transfer = kind == SlowWriteLog.Kind.TRANSFER;
    return new Pacer.Request(
        work,
        timing -> {
          log.series(transfer ? LatencyLog.Kind.TRANSFER : LatencyLog.Kind.WRITE).record(timing);
          if (timing.took().compareTo(SlowWriteLog.SLOW) >= 0 || timing.error() != null) {
            slowWrites.add(
                kind,
                LongStream.of(keys)
                    .map(Charge::accountOf)
                    .mapToObj(this::shardOf)
                    .distinct()
                    .toList(),
                timing);
          }
        });
  }

  private int shardOf(long account) {
    return Sharding.shardOf(Type.BIGINT, account, mix.shards());
  }

  private long key(Target target) {
    Dataset.Part part = target.ledger().part();
    while (true) {
      long row = target.ranks().sample() * SCATTER % part.rows();
      long account = part.first() + row / Charge.PER_ACCOUNT;
      if (ThreadLocalRandom.current().nextDouble() * mix.hotShard() < 1 || shardOf(account) == 0) {
        return Charge.key(account, (int) (row % Charge.PER_ACCOUNT) + 1);
      }
    }
  }

  private void insert(ClientConnection session, Target target, long beside) throws SQLException {
    Charge charge = Charge.of(Charge.accountOf(beside), target.ledger().newId());
    PreparedStatement insert = charge.bind(session.prepare(target.insert()));
    Ledger.Row row = target.ledger().row(Charge.key(charge.account(), charge.id()));
    try {
      insert.executeUpdate();
      row.inserted(Outcome.ACKNOWLEDGED);
    } catch (SQLException e) {
      row.inserted(outcomeOf(e));
      throw e;
    }
  }

  private void update(ClientConnection session, Target target, long... keys) throws SQLException {
    PreparedStatement statement = session.prepare(target.update());
    RandomGenerator random = ThreadLocalRandom.current();
    List<Update> updates = new ArrayList<>();
    for (long key : keys) {
      Ledger.Row row = target.ledger().row(key);
      updates.add(
          new Update(
              key,
              1 + random.nextInt(MAX_AMOUNT_ADDED),
              random.nextInt(Charge.STATUSES.size()),
              row,
              row.updating()));
    }
    Outcome outcome = Outcome.ACKNOWLEDGED;
    try {
      statement.getConnection().setAutoCommit(keys.length == 1);
      for (Update update : updates) {
        statement.setInt(1, update.amount());
        statement.setString(2, Charge.STATUSES.get(update.status()));
        if (withKey(statement, 3, update.key()).executeUpdate() != 1) {
          surprise(target, update.key(), "was not found by an update");
        }
      }
      // Turning auto-commit back on commits the open transaction.
      statement.getConnection().setAutoCommit(true);
    } catch (SQLException e) {
      outcome = outcomeOf(e);
      throw e;
    } finally {
      for (Update update : updates) {
        update.row().updated(update.ticket(), update.amount(), update.status(), outcome);
      }
    }
  }

  /** Amounts only grow, so a read below what was acknowledged before it began is stale. */
  private void read(ClientConnection session) throws SQLException {
    Target target = targets.getFirst();
    long key = key(target);
    long least =
        Charge.of(Charge.accountOf(key), Charge.idOf(key)).amount()
            + target.ledger().peek(key).added();
    int kind = mix.appReads() ? ThreadLocalRandom.current().nextInt(7) : 0;
    String query = kind < 3 ? target.select() : kind < 5 ? target.range() : target.join();
    int found = 0;
    // Each kind of read gives that row once, among any others.
    try (ResultSet row = withKey(session.prepare(query), 1, key).executeQuery()) {
      while (row.next()) {
        found += row.getInt(4) == Charge.idOf(key) && row.getLong(1) >= least ? 1 : 0;
      }
    }
    if (found != 1) {
      surprise(target, key, "was read without an acknowledged write");
    }
  }

  private static PreparedStatement withKey(
      PreparedStatement statement, int firstParameter, long key) throws SQLException {
    statement.setLong(firstParameter, Charge.accountOf(key));
    statement.setInt(firstParameter + 1, Charge.idOf(key));
    return statement;
  }

  private static Outcome outcomeOf(SQLException failure) {
    return Database.isOutcomeUnknown(failure) ? Outcome.UNKNOWN : Outcome.FAILED;
  }

  private void surprise(Target target, long key, String what) {
    surprises.accumulateAndGet(
        Checker.Result.wrong(Checker.name(target.ledger().part(), key) + " " + what),
        Checker.Result::plus);
  }

  @Override
  public void close() {
    Parallel.forEach(List.of(reads, writes), 2, Pacer::close);
  }
}
