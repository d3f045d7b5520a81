package io.anabranch.model.change;

import com.google.common.collect.BiMap;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.Streams;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Identifiers;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Restates columns, expressions and changes in other versions of their enum types. */
public final class EnumVersions {
  private final Map<Long, EnumType> versions;

  /** Takes the version to use for each type's id. Types that it lacks stay as they are. */
  public EnumVersions(Map<Long, EnumType> versions) {
    this.versions = Map.copyOf(versions);
  }

  /** Returns the enums that a table's columns and expressions use, with repeats. */
  public static Stream<EnumType> usedBy(Table table) {
    return Streams.concat(
        table.columns().stream().flatMap(EnumVersions::usedBy),
        table.indexes().stream()
            .flatMap(index -> index.expressions().stream())
            .flatMap(EnumVersions::usedBy),
        table.checks().stream().map(Check::condition).flatMap(EnumVersions::usedBy));
  }

  public static Stream<EnumType> usedBy(Expr expr) {
    return Exprs.walk(expr)
        .map(node -> node.type().scalar())
        .filter(Type::isEnum)
        .map(Type::asEnum);
  }

  public static Stream<EnumType> usedBy(Column column) {
    return Streams.<Expr>concat(
            Stream.of(column.reference()),
            Stream.ofNullable(column.defaultValue()),
            Stream.ofNullable(column.generated()))
        .flatMap(EnumVersions::usedBy);
  }

  /** Returns the enums whose values an expression turns into text or reads from text. */
  public static Stream<EnumType> spelledBy(Expr expr) {
    return Exprs.walk(expr)
        .flatMap(node ->
            parses(node)
                ? Stream.of(node)
                : prints(node) ? Exprs.children(node).stream() : Stream.empty())
        .map(node -> node.type().scalar())
        .filter(Type::isEnum)
        .map(Type::asEnum);
  }

  private static boolean parses(Expr node) {
    return isCast(node) && hasEnums(node) && !hasEnums(Exprs.children(node).getFirst());
  }

  /** Returns whether it gives an enum, or an array of one. */
  private static boolean hasEnums(Expr node) {
    return node.type().scalar().isEnum();
  }

  /** Returns whether a node takes any enum among its operands as text. */
  private static boolean prints(Expr node) {
    return (isCast(node) || node instanceof Expr.Call)
        && (node.type().scalar().isText() || node.type().isJson());
  }

  private static boolean isCast(Expr node) {
    return node instanceof Expr.Cast || node instanceof Expr.ExactCast;
  }

  public Type type(Type type) {
    if (type.isArray() && type.scalar().isEnum()) {
      return type(type.scalar()).array();
    }
    return type.isEnum() ? versions.getOrDefault(type.asEnum().id(), type.asEnum()).asType() : type;
  }

  public Column column(Column column) {
    return column
        .withType(type(column.type()))
        .withDefault(column.defaultValue() == null ? null : stored(column.defaultValue()))
        .withGenerated(column.generated() == null ? null : stored(column.generated()));
  }

  public Table table(Table table) {
    return table.with(
        table.id(),
        table.name(),
        table.columns().stream().map(this::column).toList(),
        table.primaryKey(),
        table.shardKey(),
        table.indexes().stream().map(index -> index.map(this::stored)).toList(),
        table.checks().stream().map(check -> check.map(this::stored)).toList());
  }

  /** Restates a default, a check or the like, which always goes by the values' present texts. */
  public Expr stored(Expr expr) {
    return retyped(Exprs.mapChildren(expr, this::stored));
  }

  /** Restates a value for existing rows, which keeps the texts that held when it was written. */
  private Expr fill(Expr expr) {
    Expr restated =
        Exprs.mapChildren(
            expr,
            child -> (prints(expr) && hasEnums(child)) ? printedAsBefore(child) : fill(child));
    return parses(expr) ? parsedAsBefore(restated) : retyped(restated);
  }

  private Expr printedAsBefore(Expr operand) {
    Expr value = fill(operand);
    if (operand.type().isArray()) {
      BiMap<String, String> texts = newTexts(operand.type().scalar());
      return texts.isEmpty() ? value : respelled(value, texts.inverse());
    }
    List<Expr.When> renamed =
        renamed(operand.type())
            .map(old ->
                new Expr.When(
                    equal(value, retyped(Exprs.constant(operand.type(), old))),
                    Exprs.constant(Type.TEXT, old.text())))
            .toList();
    return renamed.isEmpty()
        ? value
        : new Expr.Case(Type.TEXT, renamed, new Expr.Cast(Type.TEXT, value, true));
  }

  private Expr parsedAsBefore(Expr cast) {
    if (cast.type().isArray()) {
      BiMap<String, String> texts = newTexts(cast.type().scalar());
      return retyped(
          texts.isEmpty() ? cast : Exprs.mapChildren(cast, array -> respelled(array, texts)));
    }
    Expr text = Typing.cast(Exprs.children(cast).getFirst(), Type.TEXT);
    List<Expr.When> renamed =
        renamed(cast.type())
            .map(old ->
                new Expr.When(
                    equal(text, Exprs.constant(Type.TEXT, old.text())),
                    retyped(Exprs.constant(cast.type(), old))))
            .toList();
    return renamed.isEmpty()
        ? retyped(cast)
        : new Expr.Case(type(cast.type()), renamed, retyped(cast));
  }

  /** Returns the present text for each text of an older version that has changed. */
  private BiMap<String, String> newTexts(Type old) {
    return renamed(old)
        .collect(
            ImmutableBiMap.toImmutableBiMap(
                EnumType.Label::text, label -> type(old).asEnum().adopt(label).text()));
  }

  /**
   * Replaces texts in an array. Two may be swapped, so each goes by way of one that is too long for
   * a value.
   */
  private static Expr respelled(Expr array, Map<String, String> texts) {
    String spare =
        Collections.disjoint(texts.keySet(), texts.values())
            ? ""
            : "_".repeat(Identifiers.MAX_BYTES + 1);
    Expr result = Typing.cast(array, Type.TEXT.array());
    for (var text : texts.entrySet()) {
      result = replaced(result, text.getKey(), text.getValue() + spare);
    }
    for (String text : texts.values()) {
      result = replaced(result, text + spare, text);
    }
    return result;
  }

  private static Expr replaced(Expr array, String from, String to) {
    return from.equals(to)
        ? array
        : Typing.function(
            "array_replace",
            List.of(array, Exprs.constant(Type.TEXT, from), Exprs.constant(Type.TEXT, to)));
  }

  private static Expr equal(Expr left, Expr right) {
    return Typing.compare(Expr.Comparison.EQUAL, left, right);
  }

  /** Returns the values of an older version whose text is another now. */
  private Stream<EnumType.Label> renamed(Type old) {
    EnumType now = type(old).asEnum();
    return old.asEnum().labels().stream()
        .filter(label ->
            now.findLabel(label.id())
                .filter(same -> !same.text().equals(label.text()))
                .isPresent());
  }

  /** Gives one node its new type. A cast between two versions has nothing left to do. */
  private Expr retyped(Expr node) {
    if (!hasEnums(node)) {
      return node;
    }
    Type type = type(node.type());
    if (isCast(node) && Exprs.children(node).getFirst().type().equals(type)) {
      return Exprs.children(node).getFirst();
    }
    return switch (node) {
      case Expr.Constant constant ->
          Exprs.constant(type, adopted(Exprs.value(constant), constant.type(), type));
      case Expr.ColumnRef reference -> new Expr.ColumnRef(type, reference.column());
      case Expr.Input input -> new Expr.Input(type, input.index());
      case Expr.Cast cast -> new Expr.Cast(type, cast.operand(), cast.explicit());
      case Expr.ExactCast cast -> new Expr.ExactCast(type, cast.operand(), cast.revision());
      case Expr.Call call ->
          new Expr.Call(type, call.function(), call.arguments(), call.revision(), call.zones());
      case Expr.Case choice -> new Expr.Case(type, choice.branches(), choice.otherwise());
      case Expr.Coalesce coalesce -> new Expr.Coalesce(type, coalesce.operands());
      default -> node;
    };
  }

  private static @Nullable Object adopted(@Nullable Object value, Type from, Type to) {
    return value == null ? null : Casts.convert(from, to, value, false, Zone.UTC);
  }

  /** Carries the values of a column over to its type's new version, if there is one. */
  public void convert(Column old, ColumnLineage.Builder lineage) {
    Column column = column(old);
    if (!column.type().equals(old.type())) {
      lineage.fill(column, new Expr.Cast(column.type(), lineage.now(old.reference()), false));
    }
  }

  /** Returns the change that takes a schema's tables to these versions, and does nothing else. */
  public SchemaChange following(Schema schema) {
    return SchemaChange.join(schema.tables().stream().map(this::following).toList());
  }

  private SchemaChange following(Table before) {
    Table after = table(before);
    var lineage = new ColumnLineage.Builder();
    before.columns().forEach(column -> convert(column, lineage));
    return SchemaChange.of(
        new TableChange.Altered(before, after, lineage.mapping(before, after)),
        lineage.build(false, after));
  }

  /**
   * Returns what a change would have done to its tables, had the types been in these versions all
   * along. A table that only followed its types is left out.
   */
  public SchemaChange restate(SchemaChange change) {
    return SchemaChange.join(change.byTable().values().stream().map(this::restateTable).toList());
  }

  private SchemaChange restateTable(SchemaChange change) {
    TableChange old = change.tables().getFirst();
    return switch (old) {
      case TableChange.Dropped(Table before) ->
          new SchemaChange(List.of(new TableChange.Dropped(table(before))));
      case TableChange.Created(Table after) ->
          SchemaChange.of(
              new TableChange.Created(table(after)), lineage(change.lineageOf(old), after));
      case TableChange.Altered(Table before, Table after, RowMapping rows) ->
          SchemaChange.of(
              new TableChange.Altered(
                  table(before),
                  table(after),
                  new RowMapping(
                      table(before).layout(),
                      table(after).layout(),
                      rows.values().stream()
                          .map(value -> RowMapping.bounded(fill(value)))
                          .toList())),
              lineage(change.lineageOf(old), after));
    };
  }

  private ColumnLineage lineage(ColumnLineage old, Table after) {
    var restated = new ColumnLineage.Builder();
    Map<ColumnId, Expr> renumbered = new HashMap<>();
    for (int index = 0; index < old.fills().size(); index++) {
      ColumnLineage.Fill step = old.fills().get(index);
      Column column = column(step.column());
      Expr value = Exprs.substitute(fill(step.value()), renumbered);
      boolean onlyFollowed =
          !(step.value() instanceof Expr.ColumnRef)
              && value.equals(restated.now(column.reference()));
      renumbered.put(
          ColumnLineage.versionOf(index), onlyFollowed ? value : restated.fill(column, value));
    }
    return restated.build(old.flattened(), after);
  }
}
