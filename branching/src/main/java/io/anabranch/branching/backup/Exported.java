package io.anabranch.branching.backup;

import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.model.schema.TableId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a copy of a shard's trees holds, and where in its log it was taken. A base stores this. */
public record Exported(
    LogTail tail, ProductionTables tables, @Nullable Map<TableId, Long> keyMarks) {}
