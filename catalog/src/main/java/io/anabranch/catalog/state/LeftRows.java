package io.anabranch.catalog.state;

import io.anabranch.model.schema.TableId;
import java.util.Set;

/**
 * A table in which a migration's rows stay behind on the branch.
 *
 * @param reason says why they are taken for a migration's, and what would carry them
 * @param marks those of the rows of history that followed them
 */
public record LeftRows(TableId table, String name, String reason, Set<Long> marks) {}
