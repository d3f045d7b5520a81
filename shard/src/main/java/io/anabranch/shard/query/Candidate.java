package io.anabranch.shard.query;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Tuple;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A row that a statement has found, and means to lock.
 *
 * @param digest of the row as it was found, if the statement's condition may not give the same
 *     answer twice
 */
public record Candidate(Bytes key, @Nullable Long digest) {
  private static final List<Type> TYPES =
      List.of(Type.of(Type.Kind.BYTEA), Type.of(Type.Kind.BIGINT));

  /** Returns whether the row is known to be as it was found, and so needs no second test. */
  public boolean isUnchanged(Bytes row) {
    return digest != null && digest == digestOf(row);
  }

  static Tuple encode(CompiledPlan plan, Bytes row) {
    return Tuple.of(
        TYPES,
        Arrays.asList(plan.codec().key(row), plan.hasVolatileCondition() ? digestOf(row) : null));
  }

  static Candidate decode(Tuple encoded) {
    List<@Nullable Object> values = encoded.decode(TYPES);
    return new Candidate(
        (Bytes) Objects.requireNonNull(values.getFirst()), (Long) values.getLast());
  }

  private static long digestOf(Bytes row) {
    return Hashing.murmur3_128().hashBytes(row.array(), 0, row.length()).asLong();
  }
}
