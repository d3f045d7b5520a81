package io.anabranch.store.tree;

import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Space;

/**
 * An absent tree whose files have come, and are being given the writes that it has taken.
 *
 * @param counted has the tally of the new space until the tree has that space
 */
public record Fill(TreeId tree, Space from, Space changed, Space to, Space counted) {}
