package io.anabranch.branching.legacy;

import io.anabranch.model.change.RowMapping;
import org.jspecify.annotations.Nullable;

/**
 * How a table's hidden keys become those of another identity. With neither mapping, no old key
 * means anything under the new one.
 *
 * @param ofRow gives the new key of one of the production rows that the branch has been reading
 * @param ofKey gives it from the old key alone, if it follows from that and no other old key gives
 *     the same
 */
public record KeyChange(@Nullable RowMapping ofRow, @Nullable RowMapping ofKey) {}
