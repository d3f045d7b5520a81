package io.anabranch.branching.production;

import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.support.MetaKey;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.store.Batch;
import io.anabranch.store.Store;
import java.util.List;
import java.util.Map;

/**
 * A production shard's replicated state, in memory and in the store's meta keys. It belongs to the
 * loop.
 */
final class ProductionData {
  /** The tables, and the next id for a tree. */
  record State(ProductionTables tables, long nextId) {
    static final State NONE = new State(ProductionTables.NONE, 1);
  }

  static final MetaKey<State> STATE = MetaKey.named("production", State.class);
  static final MetaKey<LogTail> TAIL = MetaKey.named("tail", LogTail.class);
  static final MetaKey<SchemaChange> HISTORY = MetaKey.named("history", SchemaChange.class);

  private final Store store;
  private State state;
  private LogTail tail;

  ProductionData(Store store) {
    this.store = store;
    state = STATE.read(store).orElse(State.NONE);
    tail = TAIL.read(store).orElse(LogTail.START);
  }

  Store store() {
    return store;
  }

  ProductionTables tables() {
    return state.tables();
  }

  long position() {
    return tail.position();
  }

  /** Applies an event and logs it in the same batch. Returns its position. */
  long record(Batch batch, LogEvent event, long epochMillis) {
    LogEntry entry = LogEntry.after(tail, Math.max(epochMillis, tail.epochMillis()), event);
    entry.appendTo(batch);
    tail = entry.tail();
    TAIL.write(batch, tail);
    if (event instanceof LogEvent.Commit(List<RowChange> changes)) {
      tables().write(batch, changes);
    } else {
      reshape(batch, event);
    }
    return tail.position();
  }

  private void reshape(Batch batch, LogEvent event) {
    if (event instanceof LogEvent.Swapped) {
      HISTORY.at(tables().version()).write(batch, tables().pending().change());
    }
    ForestDraft draft = new ForestDraft(store.forest(), state.nextId());
    state = new State(tables().after(event, draft), draft.nextId());
    STATE.write(batch, state);
    if (!(event instanceof LogEvent.Marker
        || event instanceof LogEvent.LargeBegun
        || event instanceof LogEvent.LargeEnded)) {
      batch.reshape(draft.forest(tables().trees(), Map.of()));
    }
  }
}
