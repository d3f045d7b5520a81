package io.anabranch.catalog.state;

import io.anabranch.api.Diff;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.Misfit;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Why a task or a merge did not succeed, in a form that both SQL and HTTP clients can be given. */
public record Failure(
    Problem.Kind kind,
    SqlState state,
    String message,
    @Nullable String detail,
    @Nullable String hint,
    List<Diff.Conflict> conflicts,
    List<ShardMisfit> misfits) {
  public static final Failure CANCELLED =
      new Failure(
          Problem.Kind.FAILED, SqlState.QUERY_CANCELED, "canceling statement due to user request");

  /** A misfit, and the shard that holds it. */
  public record ShardMisfit(int shard, Misfit misfit) {}

  public Failure(Problem.Kind kind, SqlState state, String message) {
    this(kind, state, message, null, null, List.of(), List.of());
  }

  public static Failure refused(String message) {
    return new Failure(Problem.Kind.REFUSED, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
  }

  public static Failure of(SqlException error) {
    return new Failure(
        Problem.Kind.FAILED,
        error.state(),
        error.getMessage(),
        error.detail(),
        error.hint(),
        List.of(),
        List.of());
  }

  public SqlException toSqlException() {
    return new SqlException(state, message, detail, hint);
  }

  public Problem toProblem() {
    String text =
        Stream.of(message, detail, hint).filter(Objects::nonNull).collect(Collectors.joining("\n"));
    return new Problem(
        kind,
        text,
        conflicts,
        misfits.stream().map(row -> MisfitViews.of(row.shard(), row.misfit())).toList());
  }
}
