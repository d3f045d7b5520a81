package io.anabranch.gateway.introspect;

import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Execution;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A function that needs the session or the schema, so that only a gateway can evaluate it.
 *
 * @param required how many of the parameters must be given. If one of these is NULL, so is the
 *     result.
 */
public record SystemFunction(Type result, List<Type> parameters, int required, Body body) {
  /** Computes the result. */
  interface Body {
    @Nullable Object apply(Call call);
  }

  /** One call's arguments. */
  record Call(Execution execution, List<Object> arguments) {
    Session session() {
      return Exchange.of(execution).session();
    }

    Catalog catalog() {
      return Catalog.of(execution);
    }

    String text(int index) {
      return (String) arguments.get(index);
    }

    /** Returns whether a relation is given by its OID, and not by its name. */
    boolean isOid(int index) {
      return text(index).matches("\\d{1,10}");
    }

    long number(int index) {
      return (Long) arguments.get(index);
    }

    Optional<Object> optional(int index) {
      return Optional.ofNullable(index < arguments.size() ? arguments.get(index) : null);
    }
  }

  public @Nullable Object apply(Execution execution, List<Object> arguments) {
    return arguments.subList(0, required).contains(null)
        ? null
        : Catalog.printing(
                execution, () -> Optional.ofNullable(body.apply(new Call(execution, arguments))))
            .orElse(null);
  }
}
