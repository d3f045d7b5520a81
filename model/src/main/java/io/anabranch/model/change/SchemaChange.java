package io.anabranch.model.change;

import java.util.List;

/** The net effect of any number of edits. Tables that it does not list are untouched. */
public record SchemaChange(List<TableChange> tables) {
  public static final SchemaChange NONE = new SchemaChange(List.of());
}
