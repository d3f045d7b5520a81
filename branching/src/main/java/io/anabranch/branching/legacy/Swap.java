package io.anabranch.branching.legacy;

import io.anabranch.model.schema.TableId;
import java.util.Set;

/**
 * A swap of production's that gave these tables' hidden keys another identity, and held the branch.
 * The frozen rows are of its moment, so they say which keys those are, whenever they move.
 *
 * @param version of production's schema after it
 */
public record Swap(long version, Set<TableId> tables) {}
