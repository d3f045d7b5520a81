package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Edits to enum types. Every table that uses a type follows it in the same change. */
final class EnumEdits {
  /** The parser and the gateway give these names a meaning, though they are no column's type. */
  private static final Set<String> SPECIAL_NAMES =
      Set.of(
          "smallserial",
          "serial",
          "bigserial",
          "serial2",
          "serial4",
          "serial8",
          "regtype",
          "regproc",
          "regnamespace");

  private final SchemaDraft schema;

  EnumEdits(SchemaDraft schema) {
    this.schema = schema;
  }

  void create(Ddl.CreateType create) {
    schema.requireNamespace(create.name());
    if (!create.name().isPublic()) {
      throw SqlException.unsupported("a type outside schema public");
    }
    String name = create.name().name();
    if (create.unlessExists() && isTaken(name)) {
      return;
    }
    requireFree(name);
    var type = new EnumType(schema.newId(), name, List.of());
    for (String label : create.labels()) {
      if (type.findLabel(valid(label)).isPresent()) {
        throw new SqlException(
            SqlState.UNIQUE_VIOLATION, "enum label \"" + label + "\" is given twice");
      }
      type = type.withNewLabel(type.labels().size(), label);
    }
    schema.types().add(type);
  }

  void addValue(Ddl.AddEnumValue add) {
    EnumType type = type(add.type());
    if (type.findLabel(valid(add.label())).isPresent()) {
      schema.skipOrThrow(add.ifNotExists(), labelTaken(add.label()));
      return;
    }
    int index =
        add.neighbour() == null
            ? type.labels().size()
            : type.labels().indexOf(label(type, add.neighbour())) + (add.before() ? 0 : 1);
    replace(type, type.withNewLabel(index, add.label()));
  }

  void renameValue(Ddl.RenameEnumValue rename) {
    EnumType type = type(rename.type());
    String text = valid(rename.newLabel());
    EnumType.Label label = label(type, rename.label());
    if (type.findLabel(text).isPresent()) {
      throw labelTaken(text);
    }
    replace(type, type.withText(label.id(), text));
  }

  void rename(Ddl.RenameType rename) {
    EnumType type = type(rename.type());
    requireFree(rename.newName());
    replace(type, type.withName(rename.newName()));
  }

  void drop(Ddl.DropType drop) {
    List<EnumType> dropped = new ArrayList<>();
    for (RelationName name : drop.names()) {
      if (drop.ifExists() && find(name).isEmpty() && !isTable(name.name())) {
        schema.skipOrThrow(true, missing(name));
      } else {
        dropped.add(type(name));
      }
    }
    for (EnumType type : dropped) {
      for (TableDraft table : schema.tables()) {
        table
            .findUserOf(type)
            .ifPresent(user -> {
              throw inUse(
                  type.asType().sqlName(), user + " of table " + table.name, drop.cascade());
            });
      }
      schema.types().remove(type);
    }
  }

  static SqlException inUse(String type, String user, boolean cascade) {
    return new SqlException(
        cascade ? SqlState.FEATURE_NOT_SUPPORTED : SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        cascade
            ? "DROP TYPE ... CASCADE of a type that is in use is not supported"
            : "cannot drop type " + type + " because other objects depend on it",
        user + " depends on type " + type,
        "Drop or convert that first.");
  }

  /** Returns the enum that a statement names, or fails as PostgreSQL does. */
  EnumType type(RelationName name) {
    schema.requireNamespace(name);
    return find(name)
        .orElseThrow(() ->
            (isTable(name.name()) || (name.schema() == null && Type.isBuiltIn(name.name())))
                ? new SqlException(SqlState.WRONG_OBJECT_TYPE, name + " is not an enum")
                : missing(name));
  }

  private Optional<EnumType> find(RelationName name) {
    if (name.isPublic() && schema.types().findDomain(name.name()).isPresent()) {
      throw SqlException.unsupported("TYPE in place of DOMAIN");
    }
    return name.isPublic() ? schema.types().findType(name.name()) : Optional.empty();
  }

  private void replace(EnumType old, EnumType changed) {
    schema.types().remove(old);
    schema.types().add(changed);
    var versions = new EnumVersions(Map.of(old.id(), changed));
    schema.tables().stream()
        .filter(table -> table.findUserOf(old).isPresent())
        .forEach(table -> table.follow(versions));
  }

  void requireFree(String name) {
    if (isTaken(name)) {
      throw TypeDrafts.taken(name);
    }
    if (Type.isBuiltIn(name) || SPECIAL_NAMES.contains(name)) {
      throw SqlException.unsupported("a type with the name of the built-in type " + name);
    }
  }

  private boolean isTaken(String name) {
    return schema.types().findType(name).isPresent()
        || schema.types().findDomain(name).isPresent()
        || isTable(name);
  }

  private boolean isTable(String name) {
    return schema.tables().stream().anyMatch(table -> table.name.equals(name))
        || new ViewEdits(schema).find(new RelationName(null, name)).isPresent();
  }

  private static EnumType.Label label(EnumType type, String text) {
    return type.findLabel(text)
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "\"" + text + "\" is not an existing enum label"));
  }

  private static String valid(String label) {
    if (!Names.clip(label, Names.MAX_BYTES).equals(label)) {
      throw new SqlException(
          SqlState.INVALID_NAME,
          "invalid enum label \"" + label + "\"",
          "Labels must be " + Names.MAX_BYTES + " bytes or less.",
          null);
    }
    return label;
  }

  private static SqlException labelTaken(String label) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT, "enum label \"" + label + "\" already exists");
  }

  private static SqlException missing(RelationName name) {
    return new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
  }
}
