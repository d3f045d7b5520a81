package io.anabranch.model.expr;

import io.anabranch.base.SqlException;
import io.anabranch.model.type.OriginalTimes;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps stored expressions true to the rows and index entries that were computed from them. A
 * replica computes an expression again to delete an entry, to rebuild a tree or to replay its log,
 * so a stored expression must give the same result for ever, a wrong one or an error included.
 *
 * <p>A correction therefore applies only to a call, a cast or an {@link Environment} that carries a
 * revision. A call gets one only if the correction can matter for its arguments, so that it
 * otherwise stays equal to a stored one, and a query still finds its index.
 */
final class Revisions {
  static final int CURRENT = 1;

  /** For a call of a function that has had two corrections. It includes the first. */
  static final int SECOND = 2;

  static final int THIRD = 3;

  private Revisions() {}

  /** A correction matters unless an argument is a constant for which it is known not to. */
  static <T> Predicate<List<Expr>> whenArgument(int index, Class<T> type, Predicate<T> matters) {
    return arguments -> {
      if (!(arguments.get(index) instanceof Expr.Constant constant)) {
        return true;
      }
      Object value = Exprs.value(constant);
      return value != null && matters.test(type.cast(value));
    };
  }

  static @Nullable Integer ofCast(Type from, Type to) {
    return printsFloat(from, to) ? CURRENT : null;
  }

  /** Returns the zone for a cast that depends on no session, which also says how numbers print. */
  static Zone zoneOfCast(Type from, Type to, @Nullable Integer revision) {
    return revision == null && printsFloat(from, to) ? new OriginalTimes(Zone.UTC) : Zone.UTC;
  }

  private static boolean printsFloat(Type from, Type to) {
    return to.isText() && (from.kind() == Type.Kind.REAL || from.kind() == Type.Kind.DOUBLE);
  }

  static boolean changedZone(String name, Function<String, Zone> today) {
    return differ(() -> OriginalTimes.zoneNamed(name), () -> today.apply(name));
  }

  /** Returns whether two ways to compute something disagree, or either fails. */
  static <T> boolean differ(Supplier<T> original, Supplier<T> revised) {
    try {
      return !original.get().equals(revised.get());
    } catch (SqlException _) {
      return true;
    }
  }
}
