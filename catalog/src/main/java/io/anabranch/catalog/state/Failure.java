package io.anabranch.catalog.state;

import io.anabranch.api.Diff;
import io.anabranch.api.Misfits;
import io.anabranch.api.Problem;
import io.anabranch.api.Waiver;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SqlSubject;
import io.anabranch.protocol.Misfit;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    List<ShardMisfit> misfits,
    @Nullable List<Waiver> waivers,
    @Nullable SqlSubject subject) {
  public static final Failure CANCELLED =
      new Failure(
          Problem.Kind.FAILED, SqlState.QUERY_CANCELED, "canceling statement due to user request");

  /** A misfit, and the shard that holds it. */
  public record ShardMisfit(int shard, Misfit misfit) {
    /** Takes the first misfits of listings that are in shard order. */
    public static List<ShardMisfit> first(List<Misfit.Listing> listings, int limit) {
      return IntStream.range(0, listings.size())
          .boxed()
          .flatMap(shard ->
              listings.get(shard).first().stream().map(misfit -> new ShardMisfit(shard, misfit)))
          .limit(limit)
          .toList();
    }

    public Misfits.Misfit view() {
      return MisfitViews.of(shard, misfit);
    }
  }

  public Failure(
      Problem.Kind kind,
      SqlState state,
      String message,
      @Nullable String detail,
      @Nullable String hint,
      List<Diff.Conflict> conflicts,
      List<ShardMisfit> misfits) {
    this(kind, state, message, detail, hint, conflicts, misfits, null, null);
  }

  public Failure(Problem.Kind kind, SqlState state, String message) {
    this(kind, state, message, null, null, List.of(), List.of());
  }

  public static Failure refused(String message) {
    return new Failure(Problem.Kind.REFUSED, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
  }

  /** Refuses a merge request that would succeed with these waivers. */
  public static Failure refusedUnless(Set<Waiver> waivers, String message) {
    return new Failure(
        Problem.Kind.REFUSED,
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        message,
        null,
        null,
        List.of(),
        List.of(),
        List.copyOf(waivers),
        null);
  }

  public static Failure of(SqlException error) {
    return new Failure(
            Problem.Kind.FAILED,
            error.state(),
            error.getMessage(),
            error.detail(),
            error.hint(),
            List.of(),
            List.of())
        .about(error.subject());
  }

  public Failure about(@Nullable SqlSubject named) {
    return new Failure(
        kind,
        state,
        message,
        detail,
        hint,
        conflicts,
        misfits,
        waivers,
        SqlSubject.ifAllowed(named));
  }

  public Failure as(Problem.Kind other) {
    return new Failure(other, state, message, detail, hint, conflicts, misfits, waivers, subject);
  }

  public SqlException toSqlException() {
    return new SqlException(state, message, detail, hint, subject);
  }

  /** Returns this failure with the values of rows in its list of misfits alone, and in no text. */
  public Failure withPlainText() {
    if (misfits.isEmpty()) {
      return this;
    }
    Misfit first = misfits.getFirst().misfit();
    return new Failure(
        kind,
        state,
        message.equals(first.reason()) ? MisfitViews.rule(first) : message,
        detail == null ? null : detail.replace("Row " + MisfitViews.text(first.key()), "A row"),
        hint,
        conflicts,
        misfits,
        waivers,
        subject);
  }

  public Problem toProblem() {
    Failure plain = withPlainText();
    String text =
        Stream.of(plain.message, plain.detail, hint)
            .filter(Objects::nonNull)
            .collect(Collectors.joining("\n"));
    return new Problem(
        kind, text, conflicts, misfits.stream().map(ShardMisfit::view).toList(), waivers);
  }
}
