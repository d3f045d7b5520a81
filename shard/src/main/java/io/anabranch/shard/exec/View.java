package io.anabranch.shard.exec;

import io.anabranch.model.row.RowChange;
import io.anabranch.shard.role.Database;
import io.anabranch.store.Snapshot;
import java.util.List;
import java.util.function.Supplier;

/**
 * The committed rows that one scan reads. It must be used in the task that made it.
 *
 * @param concluded rows of the scanned table that are committed and not in the snapshot
 * @param logIndex where in the log the snapshot stands
 */
record View(
    Database database, Supplier<Snapshot> snapshot, List<RowChange> concluded, long logIndex) {}
