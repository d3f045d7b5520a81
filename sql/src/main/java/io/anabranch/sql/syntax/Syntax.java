package io.anabranch.sql.syntax;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks a statement by its records' components, so that no kind of clause can be left out. */
public final class Syntax {
  private Syntax() {}

  /** Returns all the nodes of one kind, those of subqueries included. */
  public static <T> List<T> all(Statement statement, Class<T> kind) {
    return Streams.stream(Traverser.<Object>forTree(Syntax::children).depthFirstPreOrder(statement))
        .filter(kind::isInstance)
        .map(kind::cast)
        .toList();
  }

  private static List<?> children(Object node) {
    return switch (node) {
      case List<?> list -> list;
      case Record record ->
          Stream.of(record.getClass().getRecordComponents())
              .map(component -> read(component, record))
              .filter(Objects::nonNull)
              .toList();
      default -> List.of();
    };
  }

  private static @Nullable Object read(RecordComponent component, Record record) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
