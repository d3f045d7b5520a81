package io.anabranch.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders renames so that none takes a name that is still held. A cycle, such as a swap, goes
 * through a spare name.
 */
final class Renames {
  /** Writes one step. */
  interface Step {
    void rename(String from, String to);
  }

  /**
   * An object under its present name.
   *
   * @param to null for an object that is dropped later, and only has to make way
   */
  private record Pending(String from, @Nullable String to, Step step) {}

  private final List<Pending> pending = new ArrayList<>();
  private final Set<String> used;

  /** Takes the names that a spare one must avoid. */
  Renames(Stream<String> used) {
    this.used = used.collect(Collectors.toCollection(HashSet::new));
  }

  void add(String from, @Nullable String to, Step step) {
    if (!from.equals(to)) {
      pending.add(new Pending(from, to, step));
    }
  }

  void run() {
    while (pending.stream().anyMatch(each -> each.to() != null)) {
      pending.stream()
          .filter(each -> each.to() != null && holderOf(each.to()).isEmpty())
          .findFirst()
          .ifPresentOrElse(this::finish, this::makeWay);
    }
  }

  private void finish(Pending free) {
    free.step().rename(free.from(), Objects.requireNonNull(free.to()));
    pending.remove(free);
  }

  private void makeWay() {
    Pending holder =
        pending.stream()
            .filter(each -> pending.stream().anyMatch(other -> each.from().equals(other.to())))
            .min(Comparator.comparing(each -> each.to() != null))
            .orElseThrow();
    String spare =
        IntStream.iterate(1, n -> n + 1)
            .mapToObj(n -> "spare_" + n)
            .filter(name -> !used.contains(name))
            .findFirst()
            .orElseThrow();
    used.add(spare);
    holder.step().rename(holder.from(), spare);
    pending.set(pending.indexOf(holder), new Pending(spare, holder.to(), holder.step()));
  }

  private Optional<Pending> holderOf(String name) {
    return pending.stream().filter(each -> each.from().equals(name)).findFirst();
  }
}
