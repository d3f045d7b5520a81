package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Term;
import io.anabranch.net.Done;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests.CatalogMarks;
import io.anabranch.protocol.ShardRequests.ReadCatalogMarks;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether production has had orders that this catalog does not remember, as after all its
 * replicas were emptied or put back from older copies. Such a catalog would use ids and versions a
 * second time, so it must change nothing. A restore starts a new term, so each term checks once.
 */
public final class StalenessCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StalenessCheck.class);

  /** The catalog must work while a production shard is down, so it waits only this long. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final Leader leader;
  private final Term term;
  private final CompletableFuture<Done> firstLook = new CompletableFuture<>();
  private volatile boolean heardAll;
  private volatile @Nullable String problem;

  public StalenessCheck(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
  }

  /** Looks until every shard has answered or one is ahead, and then waits for the term to end. */
  public void run() {
    try {
      look();
    } finally {
      firstLook.complete(Done.DONE);
    }
    while (!heardAll && problem == null) {
      leader.scheduler().sleep(RETRY_PAUSE);
      look();
    }
    awaitEndOfTerm();
  }

  /** Returns what has been found so far, without waiting. Any thread. */
  public Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  /** Returns what has been found, once the shards that are up have been asked. */
  public Optional<String> awaitProblem() {
    leader.scheduler().await(firstLook);
    return problem();
  }

  /** Like {@link #awaitProblem}, but first gives any shard that was down another chance. */
  public Optional<String> lookAgain() {
    if (awaitProblem().isEmpty() && !heardAll) {
      look();
    }
    return problem();
  }

  /** Returns only if the catalog may act. */
  public void awaitAllClear() {
    if (awaitProblem().isPresent()) {
      awaitEndOfTerm();
    }
  }

  private void awaitEndOfTerm() {
    while (true) {
      term.awaitUntil(_ -> false, Duration.ofMinutes(1));
    }
  }

  private void look() {
    List<CatalogMarks> shards = leader.production().askWhoever(new ReadCatalogMarks(), PATIENCE);
    // The state must cover every order that the shards had, also those of a later leader.
    term.confirm();
    CatalogState state = term.state();
    shards.stream()
        .flatMap(marks -> forgotten(state, marks).stream())
        .findFirst()
        .ifPresent(what -> {
          problem =
              "the catalog is older than production, which has had "
                  + what
                  + " since. It changes nothing until its replicas have their latest data folders back";
          LOG.error("Refusing all changes: {}", problem);
        });
    if (shards.size() == leader.production().count()) {
      heardAll = true;
    }
  }

  private static Optional<String> forgotten(CatalogState state, CatalogMarks marks) {
    int swapping = state.attempting(DatabaseId.PRODUCTION).isPresent() ? 1 : 0;
    if (marks.schemaVersion() > state.production().current().version() + swapping) {
      return Optional.of("schema changes");
    }
    if (marks.noticeVersion() > state.usersVersion()) {
      return Optional.of("changes of users");
    }
    return marks.highestNumber() > state.lastNumber()
        ? Optional.of("commands for branches or merges")
        : Optional.empty();
  }
}
