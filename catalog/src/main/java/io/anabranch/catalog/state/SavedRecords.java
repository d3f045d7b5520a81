package io.anabranch.catalog.state;

import com.google.common.collect.Maps;
import io.anabranch.api.AuditLog;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's part of a backup's moment. Branches, and work that is under way, are left out.
 *
 * @param ages null before version 6, as are the next two
 */
public record SavedRecords(
    SequencedMap<String, User> users,
    SequencedMap<Long, Merge> merges,
    SequencedMap<Long, RevertWindow> windows,
    SequencedMap<Long, AuditLog.Entry> audit,
    ProductionHistory.@Nullable Ages ages,
    CatalogState.@Nullable Loss loss,
    @Nullable Long schemaHeapBytes,
    @Nullable MaskPolicy masks) {
  /** Leaves out the merges that have not ended. */
  public SavedRecords settled() {
    return new SavedRecords(
        users,
        new LinkedHashMap<>(Maps.filterValues(merges, merge -> !merge.isOpen())),
        new LinkedHashMap<>(Maps.filterValues(windows, RevertWindow::isSwapped)),
        audit,
        ages,
        loss,
        schemaHeapBytes,
        masks);
  }
}
