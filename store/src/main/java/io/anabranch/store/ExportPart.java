package io.anabranch.store;

import java.util.Set;

/** Files of an export that hold the entries of these trees, and that no other tree needs. */
public record ExportPart(Set<TreeId> trees, Set<String> files) {}
