package io.anabranch.model.expr;

import static io.anabranch.model.expr.Library.ANY;
import static io.anabranch.model.type.Type.Kind.BOOLEAN;
import static io.anabranch.model.type.Type.Kind.BYTEA;
import static io.anabranch.model.type.Type.Kind.DOUBLE;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.TEXT;
import static io.anabranch.model.type.Type.Kind.UUID;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions of values of any type, and those that draw random values. */
final class GeneralFunctions {
  private GeneralFunctions() {}

  static void defineIn(Library library) {
    library
        .define("nullif", ANY, ANY, ANY)
        .calledOnNull()
        .as(a ->
            (a.nullable(0) != null
                    && a.nullable(1) != null
                    && Values.compare(a.type(0), a.value(0), a.value(1)) == 0)
                ? null
                : a.nullable(0));
    library.define("greatest", ANY, ANY, ANY).variadic().calledOnNull().as(a -> extreme(a, 1));
    library.define("least", ANY, ANY, ANY).variadic().calledOnNull().as(a -> extreme(a, -1));
    library
        .define("num_nulls", INTEGER, ANY, ANY)
        .variadic()
        .calledOnNull()
        .as(a -> a.count() - a.notNull(0).count());
    library
        .define("num_nonnulls", INTEGER, ANY, ANY)
        .variadic()
        .calledOnNull()
        .as(a -> a.notNull(0).count());
    library.define("pg_typeof", TEXT, ANY).calledOnNull().as(a -> a.type(0).baseName());
    library
        .define("anabranch_shard_of", INTEGER, ANY, INTEGER)
        .as(a -> (long) Sharding.shardOf(a.type(0), a.value(0), (int) Math.max(a.integer(1), 1)));
    // It tells the planner that its argument leaves only short ranges of the primary key.
    library.define("anabranch_few_keys", BOOLEAN, BOOLEAN).as(a -> a.value(0));
    library
        .define("anabranch_fingerprint", BYTEA, ANY)
        .as(a -> Values.fingerprint(a.type(0), a.value(0)));
    library
        .define("anabranch_require", BOOLEAN, BOOLEAN, TEXT)
        .as(a -> {
          if (!Boolean.TRUE.equals(a.value(0))) {
            throw new SqlException(SqlState.DATA_EXCEPTION, String.valueOf(a.value(1)));
          }
          return true;
        });
    // The gateway hands a shard the failure of a subquery in this way, as a SQLSTATE and a message.
    library
        .define("anabranch_unless_failed", BOOLEAN, TEXT, TEXT)
        .calledOnNull()
        .as(a -> {
          if (a.nullable(0) != null) {
            throw new SqlException(
                Stream.of(SqlState.values())
                    .filter(state -> state.blamesValues() && state.code().equals(a.text(0)))
                    .findFirst()
                    .orElse(SqlState.DATA_EXCEPTION),
                String.valueOf(a.nullable(1)));
          }
          return true;
        });
    library
        .define("random", DOUBLE)
        .volatility(Volatility.VOLATILE)
        .as(a -> a.random().nextDouble());
    library
        .define("nextval", Type.Kind.BIGINT, Type.Kind.TEXT, Type.Kind.TEXT)
        .volatility(Volatility.VOLATILE)
        .as(_ -> {
          throw SqlException.unsupported("drawing from a sequence for rows that exist");
        });
    library
        .define("gen_random_uuid", UUID)
        .volatility(Volatility.VOLATILE)
        .as(a -> randomUuid(a.secureRandom()));
  }

  private static @Nullable Object extreme(Arguments a, int direction) {
    return a.notNull(0)
        .mapToObj(a::value)
        .max((left, right) -> direction * Integer.signum(Values.compare(a.type(0), left, right)))
        .orElse(null);
  }

  /** Six bits of a version 4 UUID give its version and variant. */
  private static Object randomUuid(RandomGenerator random) {
    return new java.util.UUID(
        (random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE);
  }
}
