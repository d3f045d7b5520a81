package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Leg;
import io.anabranch.checker.history.Event.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** One production client's mix of single-row writes, transfers and reads. */
final class Traffic {
  /** A client deletes its oldest entry once it has this many. */
  private static final int ENTRIES_KEPT = 50;

  private static final int UPDATES_FOR_A_READ_BACK = 3;

  private final Client client;
  private final LongSupplier accounts;
  private final RandomGenerator random;
  private final Deque<EntryKey> entries = new ArrayDeque<>();
  private long updates;

  private record EntryKey(long account, long write) {}

  Traffic(Client client, LongSupplier accounts, RandomGenerator random) {
    this.client = client;
    this.accounts = accounts;
    this.random = random;
  }

  void step() {
    int choice = random.nextInt(100);
    if (choice < 50) {
      long account = update();
      // A follower that answered too soon would show it only in the moment after a write.
      if (++updates % UPDATES_FOR_A_READ_BACK == 0) {
        client.read(account);
      }
    } else if (choice < 75) {
      transfer(0);
    } else {
      client.read(accounts.getAsLong());
    }
  }

  /** Returns the account. */
  long update() {
    long account = accounts.getAsLong();
    client.write(List.of(new Leg(account, 0, amount(), false, 0)), 0);
    return account;
  }

  /**
   * Moves money to one or two accounts, inserts one entry and deletes another. Locks go in key
   * order, so none deadlocks.
   */
  void transfer(long holdMillis) {
    EntryKey old =
        entries.size() >= ENTRIES_KEPT
            ? entries.removeFirst()
            : new EntryKey(accounts.getAsLong(), 0);
    List<Long> payees =
        LongStream.generate(accounts)
            .filter(account -> account != old.account())
            .distinct()
            .limit(random.nextInt(3) == 0 ? 2 : 1)
            .boxed()
            .toList();
    long payee = payees.getFirst();
    long sum = random.nextInt(1, 1000);
    var legs = new ArrayList<Leg>();
    payees.forEach(account -> legs.add(new Leg(account, sum, amount(), account == payee, 0)));
    legs.add(new Leg(old.account(), -sum * payees.size(), amount(), false, old.write()));
    legs.sort(Comparator.comparingLong(Leg::account));
    Event.Write write = client.write(legs, holdMillis);
    if (write.outcome() == Outcome.ACKNOWLEDGED) {
      entries.addLast(new EntryKey(payee, write.id()));
    } else if (write.outcome() == Outcome.FAILED && old.write() != 0) {
      entries.addFirst(old);
    }
  }

  private int amount() {
    return random.nextInt(1_000_000);
  }
}
