package io.anabranch.store.build;

import io.anabranch.base.budget.Priority;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The replicas that make the same builds as this one.
 *
 * @param seat this replica's number among all of them, from zero
 * @param arbiter the peer that says how a build is divided, unless this replica does
 */
public record Crew(int seat, List<Mate> mates, Optional<Mate> arbiter) {
  public static final Crew ALONE = new Crew(0, List.of(), Optional.empty());

  /** The {@link Shelf} of another replica. Its futures are bounded in time. */
  public interface Mate {
    String name();

    CompletableFuture<Shelf.Division> divide(String work, Shelf.Division proposal);

    CompletableFuture<Shelf.Listing> list(String build);

    CompletableFuture<Shelf.Lot> describe(String build, int range);

    Delivery fetch(String build, Map<String, Long> fileSizes, Supplier<Priority> priority);
  }

  /** Synced files on their way to a folder on the store's disk, and what ends and deletes them. */
  public record Delivery(Path folder, CompletableFuture<Void> arrived, Runnable discard) {}

  int size() {
    return mates.size() + 1;
  }
}
