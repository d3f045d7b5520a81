package io.anabranch.importer;

/**
 * Where a table's rows go.
 *
 * @param shardKey quoted for SQL, or empty for a single shard
 */
record Placement(String shardKey) {
  static final Placement SINGLE = new Placement("");

  boolean isSingle() {
    return shardKey.isEmpty();
  }

  String option(SourceTable table) {
    return table.columns().stream()
        .filter(column -> column.name().equals(shardKey))
        .map(column -> "shard_key = " + Sql.literal(column.bareName()))
        .findAny()
        .orElse("placement = 'single'");
  }
}
