package io.anabranch.gateway.introspect;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.SearchableRelation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A system catalog or view, whose rows are made from objects of the present schema, a function for
 * each column.
 */
public final class SystemTable<T> implements SearchableRelation {
  private final Source<T> objects;
  private final List<ResultColumn> columns = new ArrayList<>();
  private final List<Function<T, @Nullable Object>> values = new ArrayList<>();

  private record Source<T>(Function<Execution, List<T>> read, boolean readsSchema) {}

  SystemTable(Function<Catalog, List<T>> objects) {
    this(new Source<>(objects.compose(Catalog::of), true));
  }

  private SystemTable(Source<T> objects) {
    this.objects = objects;
  }

  /** Returns a view of what goes on now. It reads no schema, so it answers while shards do not. */
  static <T> SystemTable<T> live(Function<Execution, List<T>> objects) {
    return new SystemTable<>(new Source<>(objects, false));
  }

  /** Returns a view that joins the schema with what goes on now. */
  static <T> SystemTable<T> ofSchema(Function<Execution, List<T>> objects) {
    return new SystemTable<>(new Source<>(objects, true));
  }

  /** Returns a catalog of things that Anabranch does not have. */
  static SystemTable<Void> empty() {
    return live(_ -> List.of());
  }

  public boolean readsSchema() {
    return objects.readsSchema();
  }

  public List<ResultColumn> columns() {
    return columns;
  }

  SystemTable<T> column(String name, Type type, Function<T, @Nullable Object> value) {
    columns.add(new ResultColumn(name, type));
    values.add(value);
    return this;
  }

  SystemTable<T> text(String name, Function<T, @Nullable Object> value) {
    return column(name, Type.TEXT, value);
  }

  SystemTable<T> letter(String name, Function<T, @Nullable Object> value) {
    return column(name, Type.LETTER, value);
  }

  SystemTable<T> name(String name, Function<T, @Nullable Object> value) {
    return column(name, Type.NAME, value);
  }

  /** Adds a column of arrays or vectors of whole numbers. */
  SystemTable<T> numbers(String name, Type type, Function<T, Stream<? extends Number>> value) {
    int first = type.alias() == null ? 1 : 0;
    return column(
        name,
        type,
        object ->
            new ArrayValue(
                value.apply(object).<@Nullable Object>map(Number::longValue).toList(), first));
  }

  SystemTable<T> flag(String name, Function<T, @Nullable Object> value) {
    return column(name, Type.BOOLEAN, value);
  }

  SystemTable<T> number(String name, Function<T, @Nullable Number> value) {
    return column(
        name,
        Type.INTEGER,
        object -> Optional.ofNullable(value.apply(object)).map(Number::longValue).orElse(null));
  }

  /** Adds columns, named with spaces between, that have this value in every row. */
  SystemTable<T> fixed(String names, Object value) {
    for (String name : names.split(" ")) {
      switch (value) {
        case Number number -> number(name, _ -> number);
        case Boolean _ -> flag(name, _ -> value);
        default -> text(name, _ -> value);
      }
    }
    return this;
  }

  /** Adds the column that says which catalog a row is of, and that {@code *} leaves out. */
  void addTableOid(@Nullable Long oid) {
    if (oid != null) {
      fixed("tableoid", oid);
    }
  }

  /** Adds text columns, named with spaces between, that are always NULL. */
  SystemTable<T> nulls(String names) {
    return nulls(names, Type.TEXT);
  }

  SystemTable<T> nulls(String names, Type type) {
    Stream.of(names.split(" ")).forEach(name -> column(name, type, _ -> null));
    return this;
  }

  @Override
  public RowSource open(Execution execution) {
    record Made(List<List<Object>> rows) {}
    return RowSource.of(
        execution
            .once(
                this,
                Made.class,
                () ->
                    new Made(
                        Catalog.printing(
                            execution,
                            () ->
                                objects.read().apply(execution).stream().map(this::row).toList())))
            .rows());
  }

  @Override
  public RowSource having(Execution execution, int column, long value) {
    record ByValue(ListMultimap<Object, List<Object>> rows) {}
    ByValue index =
        execution.once(
            List.of(this, column),
            ByValue.class,
            () -> {
              var made = new ByValue(ArrayListMultimap.create());
              open(execution).drain(row -> made.rows().put(row.get(column), row));
              return made;
            });
    return RowSource.of(index.rows().get(value));
  }

  private List<Object> row(T object) {
    return Arrays.asList(values.stream().map(value -> value.apply(object)).toArray());
  }
}
