package io.anabranch.model.expr;

import com.google.common.collect.ImmutableListMultimap;
import io.anabranch.model.type.Type.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects the overloads of functions. Several names, split by spaces, may share one. */
final class Library {
  /** As a parameter, takes a value of any type. */
  static final Kind ANY = Kind.UNKNOWN;

  private final ImmutableListMultimap.Builder<String, Signature> signatures =
      ImmutableListMultimap.builder();

  /** An overload that still lacks its code. Unless told otherwise it is immutable and strict. */
  final class Definition {
    private final String names;
    private final Kind result;
    private final List<Kind> parameters;
    private Volatility volatility = Volatility.IMMUTABLE;
    private boolean variadic;
    private boolean strict = true;
    private final Map<Integer, Predicate<List<Expr>>> corrections = new HashMap<>();

    private Definition(String names, Kind result, List<Kind> parameters) {
      this.names = names;
      this.result = result;
      this.parameters = parameters;
    }

    Definition volatility(Volatility volatility) {
      this.volatility = volatility;
      return this;
    }

    Definition stable() {
      return volatility(Volatility.STABLE);
    }

    Definition variadic() {
      variadic = true;
      return this;
    }

    Definition calledOnNull() {
      strict = false;
      return this;
    }

    /** Says for which arguments the code asks {@link Arguments#revised}. */
    Definition revised(Predicate<List<Expr>> when) {
      return revised(Revisions.CURRENT, when);
    }

    /** Says for which arguments the code asks {@link Arguments#hasRevision}. */
    Definition revised(int revision, Predicate<List<Expr>> when) {
      corrections.put(revision, when);
      return this;
    }

    private @Nullable Integer revision(List<Expr> arguments) {
      return corrections.entrySet().stream()
          .filter(correction -> correction.getValue().test(arguments))
          .map(Map.Entry::getKey)
          .max(Integer::compare)
          .orElse(null);
    }

    void as(Signature.Body body) {
      add(new Signature.OnValues(body, strict));
    }

    void forCall(Function<Expr.Call, Signature.Body> body) {
      add(new Signature.ForCall(body));
    }

    void onLongs(LongBinaryOperator operator) {
      add(new Signature.OnLongs(operator));
    }

    private void add(Signature.Implementation implementation) {
      for (String name : names.split(" ")) {
        signatures.put(
            name,
            new Signature(
                name, parameters, variadic, result, volatility, this::revision, implementation));
      }
    }
  }

  Definition define(String names, Kind result, Kind... parameters) {
    return new Definition(names, result, List.of(parameters));
  }

  ImmutableListMultimap<String, Signature> build() {
    return signatures.build();
  }
}
