package io.anabranch.model.schema;

import java.util.List;

/** The tables of one database. The version rises by one with each schema switch. */
public record Schema(long version, List<Table> tables) {
  public static final Schema EMPTY = new Schema(0, List.of());
}
