package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlState;

/**
 * A row of a tree's source that does not fit the tree.
 *
 * @param key the row's key in the source
 * @param state UNIQUE_VIOLATION for a duplicate, CHECK_VIOLATION for a false rule, or else the
 *     expression's own error
 */
public record TreeMisfit(Bytes key, SqlState state, String message) {}
