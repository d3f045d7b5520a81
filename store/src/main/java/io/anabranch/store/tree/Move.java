package io.anabranch.store.tree;

import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Space;

/** A tree's entries on their way to another space. */
public record Move(TreeId tree, Space from, Space to) {}
