package io.anabranch.importer;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table of the source. Its names are quoted for SQL, unless they are called bare.
 *
 * @param obstacle why it cannot be imported, if so
 * @param uniqueKeys the plain columns of each
 * @param version changes with its columns, their types, its key and its place in the publication
 * @param replicaIdentity full, or the name of the index that serves as that, or empty
 */
record SourceTable(
    long oid,
    String name,
    String bareName,
    @Nullable String obstacle,
    List<Column> columns,
    @Nullable String keyName,
    List<String> key,
    List<List<String>> uniqueKeys,
    List<Reference> references,
    String version,
    Storage storage,
    String replicaIdentity,
    boolean published,
    boolean hasLargeValues) {
  /**
   * One column.
   *
   * @param baseType that of its elements, or of its domain
   */
  record Column(
      String name,
      String bareName,
      String type,
      String baseType,
      boolean array,
      @Nullable String generated) {
    String definition() {
      return name
          + " "
          + type
          + (generated == null ? "" : " GENERATED ALWAYS AS (" + generated + ") STORED");
    }

    boolean isComparable() {
      return !baseType.equals("json");
    }
  }

  /** A foreign key. */
  record Reference(String name, List<String> columns, String parent, List<String> referenced) {}

  /**
   * The table's file, and the transactions that last altered its columns.
   *
   * <p>{@code ALTER COLUMN ... USING} can give every row a new value of the same type, and the
   * stream shows nothing of it. It changes both of these, while TRUNCATE and VACUUM FULL change
   * only the first, and a new default only the second.
   */
  record Storage(long file, String alterations) {
    boolean mayBeRewrittenSince(Storage earlier) {
      return file != earlier.file && !alterations.equals(earlier.alterations);
    }
  }

  /** Returns the columns whose values are sent. Production computes the others. */
  List<Column> stored() {
    return columns.stream().filter(column -> column.generated() == null).toList();
  }

  /** Returns what follows COPY and INSERT INTO. */
  String target() {
    return name + " (" + names(stored()) + ")";
  }

  static String names(List<Column> columns) {
    return columns.stream().map(Column::name).collect(Collectors.joining(", "));
  }

  /** Returns the id of its {@link #item}. */
  String id() {
    return Item.id(Item.Kind.TABLE, name);
  }

  Item item(Placement placement) {
    String body = columns.stream().map(Column::definition).collect(Collectors.joining(", "));
    if (keyName != null) {
      body += ", CONSTRAINT %s PRIMARY KEY (%s)".formatted(keyName, String.join(", ", key));
    }
    return new Item(
        Item.Kind.TABLE,
        name,
        name,
        version,
        "CREATE TABLE %s (%s) WITH (%s)".formatted(name, body, placement.option(this)),
        "DROP TABLE IF EXISTS " + name + " CASCADE");
  }
}
