package io.anabranch.sql.print;

import io.anabranch.model.type.Type;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Whether printed SQL names the schema public too, as it must under an empty search path. */
public final class FullNames {
  private static final ScopedValue<Boolean> WANTED = ScopedValue.newInstance();

  private FullNames() {}

  /** Runs a task in which, if wanted, each relation and type is printed with its schema. */
  public static <T> T when(boolean wanted, Supplier<T> printing) {
    return ScopedValue.where(WANTED, wanted).call(printing::get);
  }

  /** Returns the name of an object, whose namespace is null if it is in public. */
  public static String of(@Nullable String namespace, String name) {
    return (namespace == null ? ofPublic() : SqlPrinter.identifier(namespace) + ".")
        + SqlPrinter.identifier(name);
  }

  public static String of(Type type) {
    return (type.scalar().isEnum() ? ofPublic() : "") + type.sqlName();
  }

  private static String ofPublic() {
    return WANTED.orElse(false) ? "public." : "";
  }
}
