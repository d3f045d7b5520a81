package io.anabranch.model.expr;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableListMultimap;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Casts.Category;
import io.anabranch.model.type.Type.Kind;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Every function and operator, and PostgreSQL's rules for choosing among overloads. */
final class Functions {
  private static final ImmutableListMultimap<String, Signature> BY_NAME = defineAll();

  private Functions() {}

  private static ImmutableListMultimap<String, Signature> defineAll() {
    Library library = new Library();
    GeneralFunctions.defineIn(library);
    NumberFunctions.defineIn(library);
    MathFunctions.defineIn(library);
    TextFunctions.defineIn(library);
    PatternFunctions.defineIn(library);
    ByteFunctions.defineIn(library);
    TimeFunctions.defineIn(library);
    TimeOfDayFunctions.defineIn(library);
    JsonFunctions.defineIn(library);
    WrittenJsonFunctions.defineIn(library);
    InetFunctions.defineIn(library);
    ArrayFunctions.defineIn(library);
    RevertFunctions.defineIn(library);
    CatalogCasts.defineIn(library);
    MaskCalls.defineIn(library);
    return library.build();
  }

  /** Returns those that SQL can call. */
  static Collection<Signature> all() {
    return BY_NAME.values().stream()
        .filter(each -> !each.name().equals(MaskCalls.FUNCTION))
        .toList();
  }

  static boolean exists(String name) {
    return BY_NAME.containsKey(name);
  }

  /** Returns the overload of a call that has been resolved. */
  static Signature of(Expr.Call call) {
    List<Signature> matches =
        best(
            call.function(),
            call.arguments().stream().map(argument -> argument.type().kind()).toList(),
            false);
    Preconditions.checkArgument(matches.size() == 1, "no single overload fits %s", call);
    return matches.getFirst();
  }

  /** Returns the overloads that fit best: none, one, or several if the call is ambiguous. */
  static List<Signature> best(String name, List<Kind> arguments, boolean operator) {
    List<Signature> candidates = accepting(BY_NAME.get(name), arguments);
    List<Kind> known = arguments.stream().filter(kind -> kind != Kind.UNKNOWN).distinct().toList();
    List<Kind> assumed =
        known.size() == 1 ? Collections.nCopies(arguments.size(), known.getFirst()) : arguments;
    if (operator) {
      List<Signature> exact =
          candidates.stream().filter(candidate -> candidate.parameters().equals(assumed)).toList();
      if (!exact.isEmpty()) {
        return exact;
      }
    }
    candidates =
        most(
            candidates,
            candidate ->
                count(
                    arguments,
                    i ->
                        arguments.get(i) != Kind.UNKNOWN
                            && candidate.parameter(i) == arguments.get(i)));
    candidates =
        most(
            candidates,
            candidate ->
                count(
                    arguments,
                    i ->
                        arguments.get(i) != Kind.UNKNOWN
                            && (candidate.parameter(i) == arguments.get(i)
                                || Category.isPreferred(candidate.parameter(i)))));
    for (int i = 0; i < arguments.size(); i++) {
      if (arguments.get(i) == Kind.UNKNOWN) {
        candidates = forUnknown(candidates, i);
      }
    }
    List<Signature> lastResort = accepting(candidates, assumed);
    return lastResort.size() == 1 ? lastResort : candidates;
  }

  private static List<Signature> accepting(List<Signature> candidates, List<Kind> arguments) {
    return candidates.stream()
        .filter(candidate ->
            candidate.takes(arguments.size())
                && count(
                        arguments,
                        i ->
                            candidate.parameter(i) == Library.ANY
                                || Casts.allowed(
                                    arguments.get(i),
                                    candidate.parameter(i),
                                    Casts.Context.IMPLICIT))
                    == arguments.size())
        .toList();
  }

  /**
   * An untyped literal is text if any overload takes text, and else its category's first choice.
   */
  private static List<Signature> forUnknown(List<Signature> candidates, int position) {
    List<Signature> left =
        most(
            candidates,
            candidate -> Category.of(candidate.parameter(position)) == Category.STRING ? 1 : 0);
    boolean oneCategory =
        left.stream()
                .map(candidate -> Category.of(candidate.parameter(position)))
                .distinct()
                .count()
            == 1;
    return oneCategory
        ? most(left, candidate -> Category.isPreferred(candidate.parameter(position)) ? 1 : 0)
        : left;
  }

  private static int count(List<Kind> arguments, IntPredicate test) {
    return (int) IntStream.range(0, arguments.size()).filter(test).count();
  }

  private static List<Signature> most(List<Signature> candidates, ToIntFunction<Signature> score) {
    int best = candidates.stream().mapToInt(score).max().orElse(0);
    return candidates.stream().filter(candidate -> score.applyAsInt(candidate) == best).toList();
  }
}
