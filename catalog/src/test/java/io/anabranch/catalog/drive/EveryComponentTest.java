package io.anabranch.catalog.drive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.anabranch.merge.Effects;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.CommentChange;
import io.anabranch.model.change.DefinitionChange;
import io.anabranch.model.change.Footprint;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.NamespaceChange;
import io.anabranch.model.change.ObjectChange;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.TypeChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Dependencies;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.model.type.EnumType;
import io.anabranch.query.bind.ViewDefinitions;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes each component of each record of a schema, by reflection. Each change must be among the
 * effects that a revision names, and must be told of if it blocks a revert. Each reference between
 * objects is found by reflection too, and the guards must know it.
 */
class EveryComponentTest {
  private static final String SCHEMA =
      """
      CREATE SCHEMA other;
      CREATE TYPE mood AS ENUM ('sad', 'glad');
      CREATE TYPE size AS ENUM ('s');
      CREATE DOMAIN whole AS int NOT NULL DEFAULT 1 CHECK (VALUE > 0);
      CREATE DOMAIN word AS text;
      CREATE SEQUENCE s;
      CREATE SEQUENCE other.r AS int MINVALUE 5 INCREMENT 2;
      CREATE TABLE parent (id int PRIMARY KEY, n int, m mood, d whole, UNIQUE (id, n));
      CREATE TABLE other.single (id serial PRIMARY KEY, w word) WITH (placement = 'single');
      CREATE TABLE child (
        id int, k int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2 SEQUENCE NAME ks), n int,
        v bigint DEFAULT nextval('s'), g int GENERATED ALWAYS AS (n + 1) STORED, m mood, d whole,
        PRIMARY KEY (id, k), CONSTRAINT plain FOREIGN KEY (id) REFERENCES parent);
      ALTER TABLE child ADD CHECK (n > 0) NOT VALID;
      ALTER TABLE child ADD CONSTRAINT odd FOREIGN KEY (id, n) REFERENCES parent (id, n) MATCH FULL
        ON UPDATE CASCADE ON DELETE SET NULL (n) DEFERRABLE NOT VALID;
      ALTER TABLE child ADD FOREIGN KEY (id, k) REFERENCES child;
      CREATE INDEX ON child (n DESC NULLS FIRST) INCLUDE (v) WHERE n > 1;
      CREATE UNIQUE INDEX ON parent (id, d) NULLS NOT DISTINCT;
      ALTER SEQUENCE other.r OWNED BY other.single.id;
      CREATE TABLE ruled (
        id int PRIMARY KEY, n int CHECK (n > 0) REFERENCES other.single, UNIQUE (id, n),
        g int GENERATED ALWAYS AS (n + 1) STORED) WITH (placement = 'single');
      CREATE VIEW v AS SELECT id, n FROM parent GROUP BY id;
      CREATE VIEW other.w AS SELECT k, v FROM child;
      COMMENT ON TABLE parent IS 'a'
      """;

  /** What makes up a schema. Its types, ids and expressions count as single values. */
  private static final Set<Class<?>> RECORDS =
      Set.of(
          Schema.class,
          Table.class,
          Table.PrimaryKey.class,
          Column.class,
          Column.Identity.class,
          Index.class,
          Index.Part.class,
          Check.class,
          ForeignKey.class,
          ForeignKey.Options.class,
          Sequence.class,
          Sequence.Range.class,
          Domain.class,
          View.class,
          View.Output.class,
          EnumType.class,
          EnumType.Label.class);

  /** Values for the components that this schema has only one of. */
  private static final Map<String, Object> SPARE =
      Map.of(
          "Schema.comments",
          Map.of(),
          "Schema.namespaces",
          List.of("spare"),
          "PrimaryKey.provisional",
          true,
          "Column.formerScale",
          new Column.Scale(7, 7),
          "Identity.inherited",
          new Column.Scale(7, 7),
          "ForeignKey.remade",
          7L,
          "Part.mostEntryBytes",
          7);

  private record Mutant(String component, Object value) {}

  private final AtomicLong ids = new AtomicLong(1_000_000);
  private final EditContext context = new EditContext(ids::incrementAndGet, Instant.EPOCH, 1);
  private final Schema base = edit(Schema.EMPTY, SCHEMA).applyTo(Schema.EMPTY);
  private final SetMultimap<String, @Nullable Object> values = LinkedHashMultimap.create();

  @Test
  void everyComponentChangesTheEffects() {
    Set<String> tried = new TreeSet<>();
    for (Mutant mutant : mutantsOf(base)) {
      SchemaChange change = between(base, (Schema) mutant.value());
      assertThat(Effects.of(base, change)).as(mutant.component()).isNotEmpty();
      tried.add(mutant.component());
    }
    assertThat(tried)
        .containsExactlyInAnyOrderElementsOf(
            RECORDS.stream()
                .flatMap(EveryComponentTest::components)
                .map(EveryComponentTest::name)
                .toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE child CASCADE",
        "ALTER TABLE child DROP v CASCADE",
        "ALTER TABLE child DROP m",
        "ALTER TABLE child DROP d",
        "ALTER TABLE child DROP CONSTRAINT odd",
        "DROP VIEW v",
        "ALTER VIEW v RENAME TO u",
        "ALTER SEQUENCE s INCREMENT 3",
        "ALTER SEQUENCE other.r OWNED BY NONE",
        "ALTER DOMAIN word ADD CHECK (VALUE <> '')",
        "ALTER TYPE size ADD VALUE 'm'"
      })
  void everyComponentThatBlocksARevertIsToldOf(String merge) {
    SchemaChange merged = edit(base, merge);
    KeptMerge kept = KeptMerge.of(merged, ids::incrementAndGet, Environment.DEFAULT, 1);
    Schema present = merged.applyTo(base);
    assertThat(RevertPlanner.obstacles(kept, present)).isEmpty();
    int blocking = 0;
    for (Mutant mutant : mutantsOf(present)) {
      var later = (Schema) mutant.value();
      if (isSound(later) && RevertPlanner.obstacles(kept, later).findAny().isPresent()) {
        assertThat(Keeping.ends(between(present, later), kept, present))
            .as(mutant.component())
            .isTrue();
        blocking++;
      }
    }
    assertThat(blocking).isPositive();
  }

  @Test
  void everyComponentIsHeldByItsChange() {
    for (Mutant mutant : mutantsOf(base)) {
      Footprint held = Footprint.of(between(base, (Schema) mutant.value()));
      assertThat(held.overlaps(held)).as(mutant.component()).isTrue();
    }
  }

  @Test
  void nothingGoesUnnoticedThatAnotherObjectRefersTo() {
    Set<String> tried = new TreeSet<>();
    List<Removal> removals = removals();
    for (Removal gone : removals) {
      for (Removal user : removals) {
        if (user.top() != gone.top() && refersTo(user.object(), gone.object())) {
          String pair = kindOf(user.object()) + " to " + kindOf(gone.object());
          tried.add(pair);
          Footprint drops = Footprint.of(between(base, gone.rest()));
          Footprint adds = Footprint.of(between(user.rest(), base));
          assertThat(drops.overlaps(adds)).as("the footprints of " + pair).isTrue();
          // Keys and enums have guards of their own.
          if (!(user.object() instanceof ForeignKey
              || (user.object() instanceof Column && gone.object() instanceof EnumType))) {
            assertThat(Dependencies.broken(gone.rest(), base)).as(pair).isNotEmpty();
          }
        }
      }
    }
    assertThat(tried).contains("View to Column", "Column to Sequence", "Column to Domain");
  }

  @Test
  void noNewRuleOnAColumnMergesWithItsUpdate() {
    Column column = base.findTable("ruled").orElseThrow().column("n");
    int tried = 0;
    for (Removal added : removals()) {
      boolean takesAnyValue =
          added.object() instanceof View
              || (added.object() instanceof Index index && !index.unique());
      if (!takesAnyValue
          && !(added.object() instanceof Table || added.object().equals(column))
          && refersTo(added.object(), column)) {
        Schema before = added.rest();
        SchemaChange update = edit(before, "UPDATE ruled SET n = 2 * n");
        assertThat(ThreeWayMerge.merge(before, between(before, base), update).isClean())
            .as("%s", added.object())
            .isFalse();
        tried++;
      }
    }
    assertThat(tried).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE other.n (id int PRIMARY KEY), DROP SCHEMA other CASCADE",
    "CREATE VIEW other.n AS SELECT 1 AS a, DROP SCHEMA other CASCADE",
    "CREATE SCHEMA fresh, CREATE SCHEMA fresh",
    "COMMENT ON COLUMN v.n IS 'a', DROP VIEW v"
  })
  void schemasAndTheColumnsOfViewsAreHeld(String merge, String ddl) {
    assertThat(Footprint.of(edit(base, merge)).overlaps(Footprint.of(edit(base, ddl)))).isTrue();
  }

  /** An object, the table or definition that it is or belongs to, and the schema without it. */
  private record Removal(Record object, long top, Schema rest) {}

  private List<Removal> removals() {
    List<Removal> removals = new ArrayList<>();
    for (Mutant mutant : mutantsOf(base)) {
      var rest = (Schema) mutant.value();
      ObjectChange.allOf(between(base, rest))
          .filter(each -> each.after() == null)
          .findFirst()
          .map(first ->
              new Removal(
                  first.before(),
                  first.table() == null ? first.id() : first.table().id().value(),
                  rest))
          .filter(removal -> !removals.contains(removal))
          .ifPresent(removals::add);
    }
    return removals;
  }

  private static String kindOf(Record object) {
    return object.getClass().getSimpleName();
  }

  /** A table's parts count for themselves. Sequences and domains are known by their names. */
  private static boolean refersTo(Record user, Record used) {
    if (user instanceof Table || user instanceof EnumType) {
      return false;
    }
    Set<Object> leaves = leavesOf(user).collect(Collectors.toSet());
    return leavesOf(read(used.getClass().getRecordComponents()[0], used)).anyMatch(leaves::contains)
        || (used instanceof Domain domain && leaves.contains(domain.name()))
        || (used instanceof Sequence sequence
            && user instanceof Column column
            && SequenceCalls.usedBy(column).anyMatch(sequence.name()::equals));
  }

  private static Stream<Object> leavesOf(@Nullable Object value) {
    return switch (value) {
      case null -> Stream.empty();
      case Collection<?> many -> many.stream().flatMap(EveryComponentTest::leavesOf);
      case Record record ->
          Stream.of(record.getClass().getRecordComponents())
              .flatMap(component -> leavesOf(read(component, record)));
      default -> Stream.of(value);
    };
  }

  /** A value of another table's may name too many columns, or one that is not there. */
  private static boolean isSound(Schema schema) {
    return schema.tables().stream()
            .flatMap(table -> table.foreignKeys().stream())
            .allMatch(key -> key.columns().size() == key.referenced().size())
        && schema.all(View.class).stream()
            .flatMap(view -> view.parts(ViewPart.SourceColumn.class))
            .allMatch(read -> schema.tableOf(read.id()).isPresent());
  }

  private SchemaChange edit(Schema schema, String sql) {
    return SchemaEditor.apply(schema, sql, context, ViewDefinitions::bind).change();
  }

  private static SchemaChange between(Schema before, Schema after) {
    List<TableChange> tables = new ArrayList<>();
    for (Table old : before.tables()) {
      Table now = after.findTable(old.id()).orElse(null);
      if (now == null) {
        tables.add(new TableChange.Dropped(old));
      } else if (!now.equals(old)) {
        List<Expr> carried =
            now.columns().stream()
                .<Expr>map(column ->
                    old.findColumn(column.id()).map(Column::type).equals(Optional.of(column.type()))
                        ? column.reference()
                        : Exprs.constant(column.type(), null))
                .toList();
        tables.add(
            new TableChange.Altered(old, now, new RowMapping(old.layout(), now.layout(), carried)));
      }
    }
    after.tables().stream()
        .filter(table -> before.findTable(table.id()).isEmpty())
        .forEach(table -> tables.add(new TableChange.Created(table)));
    return new SchemaChange(
        tables,
        null,
        TypeChange.between(before.types(), after.types()),
        CommentChange.between(before.comments(), after.comments()),
        NamespaceChange.between(before.namespaces(), after.namespaces()),
        null,
        DefinitionChange.between(before.definitions(), after.definitions()));
  }

  /** Returns the schemas that differ in one component, which has the value of another record's. */
  private List<Mutant> mutantsOf(Schema schema) {
    SPARE.forEach(values::put);
    collect(base);
    return mutants(schema).filter(mutant -> !mutant.value().equals(schema)).toList();
  }

  private void collect(@Nullable Object value) {
    if (value instanceof List<?> list) {
      list.forEach(this::collect);
    } else if (value != null && RECORDS.contains(value.getClass())) {
      components(value.getClass())
          .forEach(component -> {
            values.put(name(component), read(component, value));
            collect(read(component, value));
          });
    }
  }

  private Stream<Mutant> mutants(Object record) {
    return components(record.getClass())
        .flatMap(component -> {
          Object own = read(component, record);
          Function<Mutant, Mutant> inRecord =
              inner -> new Mutant(inner.component(), with(record, component, inner.value()));
          if (own instanceof List<?> list
              && !list.isEmpty()
              && RECORDS.contains(list.getFirst().getClass())) {
            return IntStream.range(0, list.size())
                .boxed()
                .flatMap(at -> ofElement(name(component), list, at))
                .map(inRecord);
          }
          return Stream.concat(
              values.get(name(component)).stream()
                  .filter(other -> !Objects.equals(other, own))
                  .map(other -> new Mutant(name(component), with(record, component, other))),
              own != null && RECORDS.contains(own.getClass()) && !(own instanceof Domain)
                  ? mutants(own).map(inRecord)
                  : Stream.empty());
        });
  }

  private Stream<Mutant> ofElement(String component, List<?> list, int at) {
    List<Object> without = new ArrayList<>(list);
    Object element = without.remove(at);
    boolean mayGo =
        !(element instanceof Column column && column.name().matches("id|k"))
            && !(element instanceof EnumType.Label);
    return Stream.concat(
        mayGo ? Stream.of(new Mutant(component, without)) : Stream.empty(),
        mutants(element)
            .flatMap(inner -> {
              List<Object> changed = new ArrayList<>(without);
              changed.add(at, inner.value());
              return Stream.of(
                  new Mutant(inner.component(), changed), new Mutant(component, changed));
            }));
  }

  /**
   * An object with another id is another object, and a version or an overlap is no part of a diff.
   */
  private static Stream<RecordComponent> components(Class<?> type) {
    return Stream.of(type.getRecordComponents())
        .filter(each -> !each.getName().matches("id|version|overlap"));
  }

  private static String name(RecordComponent component) {
    return component.getDeclaringRecord().getSimpleName() + "." + component.getName();
  }

  private static @Nullable Object read(RecordComponent component, Object record) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name(component), e);
    }
  }

  private static Object with(Object record, RecordComponent changed, @Nullable Object value) {
    RecordComponent[] all = record.getClass().getRecordComponents();
    try {
      return record
          .getClass()
          .getConstructor(Stream.of(all).map(RecordComponent::getType).toArray(Class[]::new))
          .newInstance(
              Stream.of(all)
                  .map(
                      each -> each.getName().equals(changed.getName()) ? value : read(each, record))
                  .toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name(changed), e);
    }
  }
}
