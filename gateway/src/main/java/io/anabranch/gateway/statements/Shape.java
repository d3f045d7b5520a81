package io.anabranch.gateway.statements;

import io.anabranch.model.type.Type;
import io.anabranch.sql.parse.Template;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a statement's plan depends on, apart from the schema.
 *
 * @param types for each parameter of the template, null where it is inferred
 */
public record Shape(Template template, List<@Nullable Type> types) {
  private static final int ENTRY_BYTES = 600;

  /** An enum is left to be inferred, since a merge gives it another definition. */
  static Shape of(Template template, List<@Nullable Type> declared) {
    List<@Nullable Type> types = new ArrayList<>();
    for (int source : template.parameters()) {
      Type type = source >= 0 && source < declared.size() ? declared.get(source) : null;
      types.add(type == null || type.scalar().isEnum() ? null : type);
    }
    return new Shape(template, types);
  }

  long heapBytes() {
    return ENTRY_BYTES
        + template.shown().length()
        + template.plannable().length()
        + 16L * types.size();
  }
}
