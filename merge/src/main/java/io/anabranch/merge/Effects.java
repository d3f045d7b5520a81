package io.anabranch.merge;

import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.NamespaceChange;
import io.anabranch.model.change.ObjectChange;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.EnumType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists what a diff does, as verbs and the ids of their objects. Unlike the diff's SQL, the list
 * stays the same when other merges rename or widen those objects. For one state of a branch, a diff
 * whose effects are among another's does nothing that the other does not.
 */
public final class Effects {
  /** Begins the effects that 0.4.0 did not list, and that its approvals therefore lack. */
  private static final String LATER = "also ";

  private final Set<String> effects = new TreeSet<>();

  private Effects() {}

  /**
   * Returns the effects of a change to a schema. Approvals store them, so their words are fixed.
   */
  public static Set<String> of(Schema schema, SchemaChange change) {
    var list = new Effects();
    SchemaChange restated = new TypeScript(schema, change, new ArrayList<>()).restate(change);
    ObjectChange.allOf(change.withTables(restated.tables())).forEach(list::addObject);
    restated.tables().forEach(list::addRewrites);
    change.comments().forEach(comment -> list.add("comment", comment.object()));
    for (NamespaceChange namespace : change.namespaces()) {
      list.effects.add(
          (namespace.created() ? "create schema " : "drop schema ") + namespace.name());
    }
    return list.effects;
  }

  /** Returns whether every release that records what an approval covers has listed such effects. */
  public static boolean wasAlwaysListed(String effect) {
    return !effect.startsWith(LATER);
  }

  public static boolean isDrop(String effect) {
    return effect.startsWith("drop ") || effect.startsWith(LATER + "drop ");
  }

  /** Returns the id of an effect's object, or a schema's name. */
  public static String objectOf(String effect) {
    return effect.substring(effect.lastIndexOf(' ') + 1);
  }

  private void addObject(ObjectChange change) {
    Record before = change.before();
    Record after = change.after();
    String since = change.newest() instanceof ForeignKey ? LATER : "";
    if (before != null && after != null) {
      for (String component : ObjectChange.differences(before, after)) {
        verbsOf(component, before, after, change.table())
            .forEach(verb -> add(since + verb, change.id()));
      }
    } else if (!goesWithItsTable(change)) {
      add(since + (before == null ? "create" : "drop"), change.id());
    }
    if (after instanceof EnumType type) {
      addLabels((EnumType) before, type);
    }
  }

  private static boolean goesWithItsTable(ObjectChange change) {
    return switch (change.table()) {
      case TableChange.Created _ -> change.after() instanceof Column;
      case TableChange.Dropped _ -> !(change.before() instanceof Table);
      case null, default -> false;
    };
  }

  /** A component that has no word of its own is listed by its name. */
  private static List<String> verbsOf(
      String component, Record before, Record after, @Nullable TableChange table) {
    List<String> plain = List.of(LATER + component);
    // Expressions follow the types of the columns that they read.
    List<String> ofExpression = retypesAny(table) ? List.of() : plain;
    return switch (component) {
      case "name" -> List.of("rename");
      case "valid", "notValid" -> List.of("validate");
      case String _ when after instanceof Definition || after instanceof ForeignKey ->
          List.of("redefine");
      case "type" -> List.of("retype");
      case "notNull" -> List.of("nullability");
      case "identity" -> List.of("identity");
      case "labels" -> List.of();
      case "primaryKey" -> verbsOfKey(((Table) before).primaryKey(), ((Table) after).primaryKey());
      case "defaultValue" ->
          Expressions.changesDefault((Column) before, (Column) after)
              ? List.of("default")
              : List.of();
      case "generated" ->
          ((Column) before).generated() == null || ((Column) after).generated() == null
              ? List.of("generation")
              : ofExpression;
      case "parts", "predicate", "included", "condition" -> ofExpression;
      default -> plain;
    };
  }

  private static List<String> verbsOfKey(Table.PrimaryKey before, Table.PrimaryKey after) {
    return ObjectChange.differences(before, after).stream()
        .filter(component -> !component.equals("id"))
        .map(component ->
            switch (component) {
              case "columns" -> "rekey";
              case "name" -> "rename key";
              default -> LATER + component;
            })
        .toList();
  }

  private static boolean retypesAny(@Nullable TableChange table) {
    return table instanceof TableChange.Altered(Table before, Table after, _)
        && after.columns().stream()
            .anyMatch(column ->
                before
                    .findColumn(column.id())
                    .filter(old -> !old.type().equals(column.type()))
                    .isPresent());
  }

  private void addRewrites(TableChange table) {
    if (table instanceof TableChange.Altered(Table before, Table after, RowMapping rows)) {
      rows.valuesById()
          .forEach((id, value) -> {
            if (before.findColumn(id).isPresent()
                && after.column(id).generated() == null
                && !Conversions.isWidening(value, id)) {
              add("rewrite", id.value());
            }
          });
    }
  }

  private void addLabels(@Nullable EnumType before, EnumType after) {
    for (EnumType.Label label : after.labels()) {
      EnumType.Label old = before == null ? null : before.findLabel(label.id()).orElse(null);
      if (old == null) {
        add("add value " + label.id(), after.id());
        continue;
      }
      for (String component : ObjectChange.differences(old, label)) {
        String verb = component.equals("text") ? "rename" : LATER + component + " of";
        add(verb + " value " + label.id(), after.id());
      }
    }
  }

  private void add(String verb, long object) {
    effects.add(verb + " " + object);
  }
}
