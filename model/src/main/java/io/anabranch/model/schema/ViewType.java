package io.anabranch.model.schema;

import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A type as a view holds it. An enum is known by its id alone, so it may change beneath the view.
 */
public record ViewType(Type plain, @Nullable Long enumId) {
  public static ViewType of(Type type) {
    return type.scalar().isEnum()
        ? new ViewType(type.isArray() ? Type.TEXT.array() : Type.TEXT, type.scalar().asEnum().id())
        : new ViewType(type, null);
  }

  /**
   * Returns the type in a schema. An enum that is gone, as in a merge with a conflict, reads as
   * text.
   */
  public Type in(Schema schema) {
    return Optional.ofNullable(enumId)
        .flatMap(schema::findType)
        .map(EnumType::asType)
        .map(type -> plain.isArray() ? type.array() : type)
        .orElse(plain);
  }
}
