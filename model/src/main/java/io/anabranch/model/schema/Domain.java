package io.anabranch.model.schema;

import io.anabranch.base.Shared;
import io.anabranch.base.WireTag;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A name for a built-in type with a default and constraints. A column that is declared with it has
 * the base type, and its own copies of those.
 *
 * @param checks have no ids, and read the column {@link #VALUE}
 */
@Shared
@WireTag(0xd03a19)
public record Domain(
    long id,
    String name,
    Type base,
    boolean notNull,
    @Nullable Expr defaultValue,
    List<Check> checks)
    implements Definition {
  public static final ColumnId VALUE = new ColumnId(0);

  public Domain {
    checks = List.copyOf(checks);
  }

  @Override
  public @Nullable String namespace() {
    return null;
  }

  @Override
  public String kind() {
    return "domain";
  }

  @Override
  public boolean isRelation() {
    return false;
  }

  @Override
  public Domain withId(long newId) {
    return new Domain(newId, name, base, notNull, defaultValue, checks);
  }

  @Override
  public Domain withName(String newName) {
    return new Domain(id, newName, base, notNull, defaultValue, checks);
  }

  /** Returns the column that its checks read. */
  public Column value() {
    return new Column(VALUE, "value", base, notNull, defaultValue, null, null);
  }

  public Domain withChecks(List<Check> others) {
    return new Domain(id, name, base, notNull, defaultValue, others);
  }
}
