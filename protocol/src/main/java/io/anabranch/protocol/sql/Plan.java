package io.anabranch.protocol.sql;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation on one version of a schema. It is encoded once, and shards keep it compiled under
 * those bytes, so an execution pays for neither again.
 */
public final class Plan {
  /** It holds for every version of the schema. */
  public static final Plan CHECK_KEYS = new Plan(0, new Operation.CheckKeys(), List.of());

  /** What the bytes hold. */
  public record Definition(Operation operation, List<Type> parameterTypes) {}

  private final long schemaVersion;
  private final Definition definition;
  private final List<Type> resultTypes;
  private final Bytes encoded;

  public Plan(long schemaVersion, Operation operation, List<Type> parameterTypes) {
    this.schemaVersion = schemaVersion;
    this.definition = new Definition(operation, List.copyOf(parameterTypes));
    this.resultTypes = operation.resultTypes();
    this.encoded = Wire.encode(Definition.class, definition);
  }

  public long schemaVersion() {
    return schemaVersion;
  }

  public Operation operation() {
    return definition.operation();
  }

  public List<Type> resultTypes() {
    return resultTypes;
  }

  public Bytes encoded() {
    return encoded;
  }

  /** Returns a plan that locks the rows which this one would, and changes none. */
  public Plan lockingOnly() {
    return switch (operation()) {
      case Operation.Update update -> locking(update.source());
      case Operation.Delete delete -> locking(delete.source());
      case Operation.Select _ -> this;
      default -> throw new IllegalStateException("it finds no rows to lock");
    };
  }

  private Plan locking(Operation.Source source) {
    var select = new Operation.Select(source, List.of(), List.of(), Operation.Locking.WAIT);
    return new Plan(schemaVersion, select, definition.parameterTypes());
  }

  /** Returns arguments with these parameters, that cover the whole table and have no limit. */
  public Arguments arguments(List<@Nullable Object> parameters, Environment environment) {
    return new Arguments(
        Tuple.of(definition.parameterTypes(), parameters),
        environment,
        List.of(),
        List.of(KeyRange.ALL),
        List.of(),
        Arguments.NO_LIMIT,
        null,
        Arguments.PAGE_BYTES);
  }
}
