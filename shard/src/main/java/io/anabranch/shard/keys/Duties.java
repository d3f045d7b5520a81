package io.anabranch.shard.keys;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Values;
import io.anabranch.protocol.sql.Deferral;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction's foreign keys have yet to do. It may commit only once this is empty.
 *
 * <p>None of it is logged, and few checks are listed for long. Where a list is dropped, lost with a
 * leader or outdated by a swap, its key is <i>unlisted</i>: it is then checked against every row
 * that the transaction has written.
 */
public final class Duties {
  private static final int MOST_WAITING = 4096;
  private static final int OVERHEAD_BYTES = 128;

  /** The checks of one key that are put off. */
  private static final class Waiting {
    private final Reference reference;
    private final List<Duty> listed = new ArrayList<>();
    private boolean unlisted;

    private Waiting(Reference reference) {
      this.reference = reference;
    }
  }

  /** A step took up what earlier ones had left of a key, so undoing it must bring that back. */
  private record TakenUp(Reference reference, int step) {}

  /** A step of a TRUNCATE, which has emptied some tables and will empty all other children. */
  private record Truncation(int step, List<TableId> emptied) {}

  private final LongConsumer memory;
  private final Deque<Duty> queue = new ArrayDeque<>(0);

  /** By table, the duties that have left the head of the queue until a cascade into it ends. */
  private final Map<TableId, List<Duty>> behindCascades = new HashMap<>(0);

  /** The actions that wait for the end of their statement. */
  private final List<Duty> held = new ArrayList<>(0);

  /** Those of earlier steps that the present one has taken up, which may yet be undone alone. */
  private final List<Duty> heldBefore = new ArrayList<>(0);

  private final Map<Long, Waiting> waiting = new TreeMap<>();
  private final Map<Long, TakenUp> takenUp = new TreeMap<>();
  private final Set<Long> overtaken = new TreeSet<>();
  private int firstHeldStep = Integer.MAX_VALUE;
  private boolean actionsOutdated;
  private @Nullable Truncation truncation;

  /** Takes where to count its heap. */
  public Duties(LongConsumer memory) {
    this.memory = memory;
  }

  public boolean isEmpty() {
    return queue.isEmpty() && behindCascades.isEmpty() && held.isEmpty() && waiting.isEmpty();
  }

  /** Returns whether the end of a statement has anything to do. */
  public boolean areDue(Deferral deferral) {
    return !isEmpty()
        && (!queue.isEmpty()
            || !held.isEmpty()
            || waiting.values().stream().anyMatch(some -> !deferral.defers(some.reference.key())));
  }

  /**
   * Adds the duties of a write.
   *
   * @param newKey the primary key that the row has now, or null if it is no longer on this shard
   */
  public void written(int step, Links links, RowChange change, @Nullable Bytes newKey) {
    Bytes after = change.after();
    for (Link link : links.all()) {
      Bytes value = link.vacated(change);
      ForeignKey.Options options = link.key().options();
      if (value == null && options.onUpdate() != ForeignKey.Action.NO_ACTION) {
        value = link.respelled(change);
      }
      if (value != null) {
        add(
            new Duty.Vacated(
                step,
                link.reference(),
                change.key(),
                value,
                after == null ? onDelete(step, link) : options.onUpdate(),
                after == null ? List.of() : link.columnsOf(after)));
      }
    }
    for (Link link : links.all()) {
      if (newKey == null || !link.child().equals(change.table())) {
        continue;
      }
      if (link.newlyWanted(change) != null) {
        add(new Duty.Wanted(step, link.reference(), newKey));
      } else if (!newKey.equals(change.key()) && link.wantedBy(after) != null) {
        // Its parent must be locked, or a search for children could miss it under both keys.
        putOff(new Duty.Wanted(step, link.reference(), newKey));
      }
    }
  }

  /** Notes that a step is part of a TRUNCATE, which has passed these tables. */
  public void truncates(int step, List<TableId> emptied) {
    truncation = new Truncation(step, emptied);
  }

  /** A TRUNCATE sets no column of a child, and takes along one that came after its table's turn. */
  private ForeignKey.Action onDelete(int step, Link link) {
    ForeignKey.Action declared = link.key().options().onDelete();
    if (truncation == null || truncation.step() != step || declared == ForeignKey.Action.CASCADE) {
      return declared;
    }
    return truncation.emptied().contains(link.child())
        ? ForeignKey.Action.CASCADE
        : ForeignKey.Action.NO_ACTION;
  }

  public void add(Duty duty) {
    queue.add(counted(duty));
  }

  public int queued() {
    return queue.size();
  }

  public @Nullable Duty peek() {
    return queue.peek();
  }

  public void pop() {
    uncount(queue.remove());
  }

  /** Lets the next duty wait for the end of a cascade into its child. */
  public void keepBehindCascade() {
    Duty duty = queue.remove();
    behindCascades.computeIfAbsent(duty.reference().child().id(), _ -> new ArrayList<>()).add(duty);
  }

  /** Puts the duties that waited for it back at the head of the queue. */
  public void cascadeEnded(TableId child) {
    List<Duty> kept = behindCascades.remove(child);
    if (kept != null) {
      kept.reversed().forEach(queue::addFirst);
    }
  }

  /** Takes out of the queue, in its order, the duties that a test accepts. */
  public void take(Predicate<Duty> taker) {
    remove(queue, taker);
  }

  /** Keeps an action for the end of its statement, or a check for that or for the commit. */
  public void putOff(Duty duty) {
    if (duty.acts() || (!duty.isCheck() && duty.key().isDeferrable())) {
      hold(duty);
      return;
    }
    Waiting others = waitingOf(duty.reference());
    if (others.listed.size() < MOST_WAITING) {
      others.listed.add(counted(duty));
    } else {
      others.unlisted = true;
    }
  }

  /** Keeps a duty, just as it is, for the end of its statement. */
  public void hold(Duty duty) {
    firstHeldStep = Math.min(firstHeldStep, duty.step());
    held.add(counted(duty));
  }

  /** Returns whether actions of earlier steps are unfinished. Nothing could work them out again. */
  public boolean holdActions() {
    return firstHeldStep < Integer.MAX_VALUE;
  }

  /** Notes that a swap may have changed what those mean, until their statement is undone. */
  public void outdateActions() {
    actionsOutdated = holdActions();
  }

  public boolean areActionsOutdated() {
    return actionsOutdated;
  }

  /** Puts the actions that were put off at the head of the queue. */
  public void takeUpActions(int step) {
    for (Duty duty : held.reversed()) {
      takenUp.put(duty.key().id(), new TakenUp(duty.reference(), step));
      queue.addFirst(duty);
    }
    held.stream().filter(duty -> duty.step() < step).map(this::counted).forEach(heldBefore::add);
    held.clear();
  }

  /**
   * Queues the checks that were put off and are not deferred. Returns the unlisted keys among them.
   */
  public List<Reference> takeUpChecks(int step, Deferral deferral) {
    List<Reference> unlisted = new ArrayList<>(0);
    for (Waiting some : List.copyOf(waiting.values())) {
      ForeignKey key = some.reference.key();
      if (!deferral.defers(key)) {
        waiting.remove(key.id());
        takenUp.put(key.id(), new TakenUp(some.reference, step));
        queue.addAll(some.listed);
        if (some.unlisted) {
          unlisted.add(some.reference);
        }
      }
    }
    return unlisted;
  }

  /** Notes that all that was taken up is done. */
  public void statementEnded() {
    remove(heldBefore, _ -> true);
    firstHeldStep = Integer.MAX_VALUE;
    overtaken.retainAll(waiting.keySet());
  }

  public void unlist(Reference reference) {
    Waiting earlier = waiting.remove(reference.key().id());
    if (earlier != null) {
      earlier.listed.forEach(this::uncount);
    }
    waitingOf(reference).unlisted = true;
  }

  /** Unlists a key that the writes may break by no fault of the client's, as after a swap. */
  public void overtake(Reference reference) {
    unlist(reference);
    takenUp.remove(reference.key().id());
    overtaken.add(reference.key().id());
  }

  public boolean isOvertaken(ForeignKey key) {
    return overtaken.contains(key.id());
  }

  public void undoAfter(int step) {
    if (firstHeldStep > step) {
      actionsOutdated = false;
      firstHeldStep = Integer.MAX_VALUE;
    }
    held.addAll(0, heldBefore);
    heldBefore.clear();
    if (isEmpty() && takenUp.isEmpty()) {
      return;
    }
    List.copyOf(behindCascades.keySet()).forEach(this::cascadeEnded);
    remove(queue, _ -> true);
    remove(held, duty -> duty.step() > step);
    for (TakenUp undone : List.copyOf(takenUp.values())) {
      if (undone.step() > step) {
        takenUp.remove(undone.reference().key().id());
        unlist(undone.reference());
      }
    }
    waiting.values().forEach(some -> remove(some.listed, duty -> duty.step() > step));
    waiting.values().removeIf(some -> step == 0 || (some.listed.isEmpty() && !some.unlisted));
  }

  private Waiting waitingOf(Reference reference) {
    return waiting.computeIfAbsent(reference.key().id(), _ -> new Waiting(reference));
  }

  private void remove(Collection<Duty> duties, Predicate<Duty> which) {
    duties.removeIf(duty -> {
      boolean goes = which.test(duty);
      if (goes) {
        uncount(duty);
      }
      return goes;
    });
  }

  private Duty counted(Duty duty) {
    memory.accept(heapOf(duty));
    return duty;
  }

  private void uncount(Duty duty) {
    memory.accept(-heapOf(duty));
  }

  private static long heapOf(Duty duty) {
    return OVERHEAD_BYTES
        + duty.row().length()
        + (duty instanceof Duty.Vacated vacated
            ? 3L * vacated.value().length()
                + 2 * vacated.replacement().stream().mapToLong(Values::weight).sum()
            : 0);
  }
}
