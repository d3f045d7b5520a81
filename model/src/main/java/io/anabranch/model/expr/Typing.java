package io.anabranch.model.expr;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr.Call;
import io.anabranch.model.expr.Expr.Case;
import io.anabranch.model.expr.Expr.Cast;
import io.anabranch.model.expr.Expr.Coalesce;
import io.anabranch.model.expr.Expr.Compare;
import io.anabranch.model.expr.Expr.Comparison;
import io.anabranch.model.expr.Expr.Constant;
import io.anabranch.model.expr.Expr.In;
import io.anabranch.model.expr.Expr.Not;
import io.anabranch.model.expr.Expr.Parameter;
import io.anabranch.model.expr.Expr.When;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Casts.Category;
import io.anabranch.model.type.Casts.Context;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import io.anabranch.model.type.Zone;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds typed expressions by PostgreSQL's rules, and raises its errors. An operand of the UNKNOWN
 * type takes the type that its place asks for: a literal is read, and a parameter is retyped.
 */
public final class Typing {
  private static final ScopedValue<Zone> LITERAL_ZONE = ScopedValue.newInstance();

  private static final Map<String, String> NEGATED =
      Map.of("!~~", "~~", "!~~*", "~~*", "!~", "~", "!~*", "~*");

  /** Within each of these, two values compare alike whichever of the types they are widened to. */
  private static final List<Set<Kind>> COMPARED_EXACTLY =
      List.of(
          Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.NUMERIC),
          Set.of(Kind.TEXT, Kind.VARCHAR));

  private static final Set<String> ENUM_FUNCTIONS = Set.of("enum_first", "enum_last", "enum_range");

  private Typing() {}

  /** Applies an operator to one or two operands. LIKE is {@code ~~}, and ILIKE {@code ~~*}. */
  public static Expr operator(String symbol, List<Expr> operands) {
    for (Comparison comparison : Comparison.values()) {
      if (operands.size() == 2 && comparison.symbol().equals(symbol.equals("!=") ? "<>" : symbol)) {
        return compare(comparison, operands.get(0), operands.get(1));
      }
    }
    String positive = NEGATED.get(symbol);
    if (positive != null) {
      return new Not(operator(positive, operands));
    }
    if (!Functions.exists(symbol)) {
      throw SqlException.unsupported("operator " + symbol);
    }
    Expr ofArrays = ArrayTyping.call(symbol, operands);
    if (ofArrays != null) {
      return ofArrays;
    }
    List<Signature> matches = Functions.best(symbol, kinds(operands), true);
    if (matches.isEmpty()
        && symbol.equals("||")
        && operands.size() == 2
        && operands.stream().anyMatch(operand -> operand.type().isText() || isUnknown(operand))) {
      return operator(symbol, operands.stream().map(operand -> cast(operand, Type.TEXT)).toList());
    }
    if (matches.size() != 1) {
      throw noOperator(symbol, operands, !matches.isEmpty());
    }
    return call(matches.getFirst(), operands);
  }

  /** Calls a function by its lower-case name. */
  public static Expr function(String name, List<Expr> arguments) {
    if (name.equals("coalesce") && !arguments.isEmpty()) {
      Type type = commonType(arguments, "COALESCE");
      return new Coalesce(type, coerceAll(arguments, type));
    }
    if (name.equals("nullif") && arguments.size() == 2) {
      Compare equal = compare(Comparison.EQUAL, arguments.get(0), arguments.get(1));
      Expr result = new Call(equal.left().type(), name, List.of(equal.left(), equal.right()));
      Kind given = arguments.getFirst().type().kind();
      // Converting back would not undo a local time that the clocks skip.
      if ((given == Kind.DATE || given == Kind.TIMESTAMP) && result.type().kind() != given) {
        return caseOf(List.of(new When(equal, Exprs.NULL)), arguments.getFirst());
      }
      return given == Kind.REAL
          ? toKind(result, given)
          : result.type().kind() == Kind.VARCHAR ? toKind(result, Kind.TEXT) : result;
    }
    if ((name.equals("greatest") || name.equals("least")) && !arguments.isEmpty()) {
      Type type = requireComparable(commonType(arguments, name.toUpperCase(Locale.ROOT)));
      return new Call(type, name, coerceAll(arguments, type));
    }
    if (name.equals("quote_literal") && arguments.size() == 1) {
      return call(
          Functions.best(name, List.of(Kind.TEXT), false).getFirst(),
          List.of(cast(arguments.getFirst(), Type.TEXT)));
    }
    if (ENUM_FUNCTIONS.contains(name)) {
      throw SqlException.unsupported(name);
    }
    Expr ofArrays = ArrayTyping.call(name, arguments);
    if (ofArrays != null) {
      return ofArrays;
    }
    List<Signature> matches = Functions.best(name, kinds(arguments), false);
    if (matches.size() != 1) {
      throw noFunction(name, arguments, !matches.isEmpty());
    }
    return call(matches.getFirst(), arguments);
  }

  private static Expr call(Signature signature, List<Expr> arguments) {
    List<Expr> coerced = new ArrayList<>();
    for (Expr argument : arguments) {
      Kind kind = signature.parameter(coerced.size());
      if (kind == Kind.ARRAY) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "could not determine polymorphic type because input has type unknown");
      }
      coerced.add(kind == Library.ANY ? resolved(argument) : toKind(argument, kind));
    }
    return new Call(
        signature.result() == Kind.ARRAY ? Type.TEXT.array() : Type.of(signature.result()),
        signature.name(),
        List.copyOf(coerced),
        signature.revision().apply(coerced));
  }

  /** Compares two values. Integers of any width, and text with varchar, compare without a cast. */
  public static Compare compare(Comparison comparison, Expr left, Expr right) {
    List<Expr> operands = List.of(left, right);
    if (hasDerived(operands)) {
      Type type =
          comparedDerived(comparison == Comparison.DISTINCT ? "=" : comparison.symbol(), operands);
      return new Compare(comparison, comparable(left, type), comparable(right, type));
    }
    Kind kind =
        comparedAs(left.type().kind(), right.type().kind())
            .orElseThrow(() ->
                noOperator(
                    comparison == Comparison.DISTINCT ? "=" : comparison.symbol(),
                    operands,
                    false));
    return new Compare(comparison, comparable(left, kind), comparable(right, kind));
  }

  /** Returns the type of values that are to be sorted or told apart, if they can be. */
  public static Type requireComparable(Type type) {
    if (!type.isComparable()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "could not identify an equality operator for type " + type,
          null,
          "Cast it to jsonb.");
    }
    return type;
  }

  /** Returns whether any is an enum or an array, whose kind does not tell its type. */
  private static boolean hasDerived(List<Expr> values) {
    return values.stream().anyMatch(value -> value.type().isEnum() || value.type().isArray());
  }

  private static Type comparedDerived(String symbol, List<Expr> operands) {
    return requireComparable(
            oneDerived(
                operands, (first, other) -> noOperator(symbol, List.of(first, other), false)))
        .unlimited();
  }

  /**
   * Returns the type of values among which is an enum or an array. Beside literals, an enum goes
   * only with itself, and an array with arrays whose elements go with its own.
   */
  private static Type oneDerived(List<Expr> values, BiFunction<Expr, Expr, SqlException> mismatch) {
    List<Expr> typed = values.stream().filter(value -> !isUnknown(value)).toList();
    Type type = typed.getFirst().type();
    for (Expr other : typed) {
      Expr first = new Constant(type, null);
      if (type.isArray() && other.type().isArray()) {
        type =
            ArrayTyping.commonArray(first, other).orElseThrow(() -> mismatch.apply(first, other));
      } else if (!Casts.allowed(other.type(), type, Context.IMPLICIT)) {
        throw mismatch.apply(first, other);
      }
    }
    return type;
  }

  private static Optional<Kind> comparedAs(Kind left, Kind right) {
    Set<Kind> kinds = EnumSet.of(left, right);
    kinds.remove(Kind.UNKNOWN);
    if (kinds.size() == 1) {
      return kinds.stream().filter(kind -> kind != Kind.JSON).findFirst();
    }
    if (kinds.stream().allMatch(kind -> Category.of(kind) == Category.STRING)) {
      return Optional.of(
          kinds.contains(Kind.CHAR) && !kinds.contains(Kind.TEXT) ? Kind.CHAR : Kind.TEXT);
    }
    return wider(left, right).map(kind -> kind == Kind.REAL ? Kind.DOUBLE : kind);
  }

  private static Expr comparable(Expr operand, Kind kind) {
    return comparable(operand, kind == Kind.VARCHAR ? Type.TEXT : Type.of(kind));
  }

  private static Expr comparable(Expr operand, Type type) {
    return !type.scalar().isEnum() && Casts.keepsBytes(operand.type(), type)
        ? operand
        : coerce(operand, type, false);
  }

  /**
   * Builds IN. As in PostgreSQL, the constants of the list first take the type that they have in
   * common with the operand, and each column is compared with the operand on its own.
   */
  public static Expr in(Expr operand, List<Expr> candidates, Predicate<Expr> readsColumn) {
    if (hasDerived(List.of(operand)) || hasDerived(candidates)) {
      return anyOf(operand, candidates);
    }
    Set<Kind> kinds = EnumSet.of(operand.type().kind());
    kinds.addAll(kinds(candidates));
    kinds.remove(Kind.UNKNOWN);
    Map<Boolean, List<Expr>> isConstant =
        candidates.stream().collect(Collectors.partitioningBy(readsColumn.negate()));
    List<Expr> constants = isConstant.getOrDefault(true, List.of());
    if (candidates.size() == 1
        || constants.size() == candidates.size()
        || kinds.size() <= 1
        || COMPARED_EXACTLY.stream().anyMatch(alike -> alike.containsAll(kinds))) {
      return inOneType(operand, candidates);
    }
    Map<Kind, List<Expr>> columns =
        isConstant.getOrDefault(false, List.of()).stream()
            .collect(
                Collectors.groupingBy(
                    column -> column.type().kind(), TreeMap::new, Collectors.toList()));
    List<Expr> tests = new ArrayList<>();
    if (!constants.isEmpty()) {
      tests.add(inOneType(operand, constants));
    }
    columns.values().forEach(group -> tests.add(anyOf(operand, group)));
    return tests.size() == 1 ? tests.getFirst() : new Expr.Or(List.copyOf(tests));
  }

  private static Expr inOneType(Expr operand, List<Expr> candidates) {
    if (candidates.size() == 1) {
      return anyOf(operand, candidates);
    }
    Kind common = operand.type().kind();
    for (Expr candidate : candidates) {
      common =
          wider(common, candidate.type().kind())
              .orElseThrow(() -> noOperator("=", List.of(operand, candidate), false));
    }
    Kind listed = common == Kind.UNKNOWN ? Kind.TEXT : common;
    return anyOf(
        operand,
        candidates.stream()
            .map(candidate ->
                Exprs.columns(candidate).isEmpty() ? comparable(candidate, listed) : candidate)
            .toList());
  }

  /** Gives the elements of an array the type that they share, unless none has a type yet. */
  public static List<Expr> elements(List<Expr> values) {
    if (values.stream().allMatch(Typing::isUnknown)) {
      return values;
    }
    return coerceAll(values, commonType(values, "ARRAY"));
  }

  /** Builds {@code = ANY}, whose elements keep their type whatever the operand's. */
  public static Expr anyOf(Expr operand, List<Expr> candidates) {
    if (hasDerived(List.of(operand)) || hasDerived(candidates)) {
      Type type =
          comparedDerived("=", Stream.concat(Stream.of(operand), candidates.stream()).toList());
      return new In(comparable(operand, type), coerceAll(candidates, type));
    }
    Kind kind = operand.type().kind();
    for (Expr candidate : candidates) {
      Kind other = candidate.type().kind();
      if (other != Kind.UNKNOWN) {
        kind =
            comparedAs(kind, other)
                .orElseThrow(() -> noOperator("=", List.of(operand, candidate), false));
      }
    }
    Kind compared = kind == Kind.UNKNOWN ? Kind.TEXT : kind;
    return new In(
        comparable(operand, compared),
        candidates.stream().map(candidate -> comparable(candidate, compared)).toList());
  }

  public static Expr caseOf(List<When> branches, @Nullable Expr otherwise) {
    Expr last = otherwise == null ? Exprs.NULL : otherwise;
    Type type =
        commonType(
            Stream.concat(Stream.of(last), branches.stream().map(When::result)).toList(), "CASE");
    return new Case(
        type,
        branches.stream()
            .map(when ->
                new When(
                    condition(when.condition(), "CASE/WHEN"), coerce(when.result(), type, false)))
            .toList(),
        coerce(last, type, false));
  }

  /** Returns the one type that the values of a construct such as CASE or VALUES all take. */
  public static Type commonType(List<Expr> values, String construct) {
    if (hasDerived(values)) {
      Type derived =
          oneDerived(
              values,
              (first, other) ->
                  first.type().kind() == other.type().kind()
                      ? new SqlException(
                          SqlState.CANNOT_COERCE,
                          "%s could not convert type %s to %s"
                              .formatted(construct, other.type(), first.type()))
                      : unmatched(construct, first.type().baseName(), other.type().baseName()));
      return derived.isArray() && values.stream().anyMatch(Typing::isUnknown)
          ? derived.unlimited()
          : derived;
    }
    Kind common = Kind.UNKNOWN;
    for (Kind kind : kinds(values)) {
      Kind before = common;
      common =
          wider(before, kind)
              .orElseThrow(() -> unmatched(construct, before.sqlName(), kind.sqlName()));
    }
    List<Type> types = values.stream().map(Expr::type).distinct().toList();
    List<Type> known = types.stream().filter(type -> !type.equals(Type.UNKNOWN)).toList();
    if (known.size() != 1) {
      return known.isEmpty() ? Type.TEXT : Type.of(common);
    }
    return types.size() == 1 ? known.getFirst() : known.getFirst().unlimited();
  }

  private static SqlException unmatched(String construct, String first, String second) {
    return new SqlException(
        SqlState.DATATYPE_MISMATCH,
        "%s types %s and %s cannot be matched".formatted(construct, first, second));
  }

  private static Optional<Kind> wider(Kind first, Kind second) {
    if (Casts.allowed(second, first, Context.IMPLICIT)) {
      return Optional.of(first);
    }
    return Casts.allowed(first, second, Context.IMPLICIT) ? Optional.of(second) : Optional.empty();
  }

  /** Requires a boolean, as the argument of a construct such as WHERE or AND. */
  public static Expr condition(Expr value, String construct) {
    if (!Casts.allowed(value.type().kind(), Kind.BOOLEAN, Context.ASSIGNMENT)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type boolean, not type %s"
              .formatted(construct, value.type().baseName()));
    }
    return toKind(value, Kind.BOOLEAN);
  }

  /** Applies a cast that was written out. */
  public static Expr cast(Expr value, Type type) {
    if (!Casts.allowed(value.type(), type, Context.EXPLICIT)) {
      throw new SqlException(
          SqlState.CANNOT_COERCE,
          "cannot cast type %s to %s".formatted(value.type().baseName(), type.baseName()));
    }
    return coerce(value, type, true);
  }

  /** Runs work in which literals are read at once in a zone, and not later in the session's. */
  public static <T> T readingLiteralsIn(Zone zone, Supplier<T> work) {
    return ScopedValue.where(LITERAL_ZONE, zone).call(work::get);
  }

  public static boolean canAssign(Type from, Type to) {
    return Casts.allowed(from, to, Context.ASSIGNMENT);
  }

  /** Converts a value to be stored in a column. The result has exactly the column's type. */
  public static Expr assign(Expr value, Type type, String column) {
    if (!canAssign(value.type(), type)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "column \"%s\" is of type %s but expression is of type %s"
              .formatted(column, type.baseName(), value.type().baseName()),
          null,
          "You will need to rewrite or cast the expression.");
    }
    return coerce(value, type, false);
  }

  /** Makes text of a literal or parameter that nothing else has typed. */
  public static Expr resolved(Expr value) {
    return isUnknown(value) ? coerce(value, Type.TEXT, false) : value;
  }

  static Expr toKind(Expr value, Kind kind) {
    return value.type().kind() == kind ? value : coerce(value, Type.of(kind), false);
  }

  static List<Expr> coerceAll(List<Expr> values, Type type) {
    return values.stream().map(value -> coerce(value, type, false)).toList();
  }

  static Expr coerce(Expr value, Type type, boolean explicit) {
    if (value.type().equals(type)) {
      return value;
    }
    if (value instanceof Parameter parameter && isUnknown(value)) {
      return coerce(new Parameter(type.unlimited(), parameter.index()), type, explicit);
    }
    if (value instanceof Constant constant) {
      Object given = Exprs.value(constant);
      if (given == null) {
        return new Constant(type, null);
      }
      if (isUnknown(value) && LITERAL_ZONE.isBound()) {
        return Exprs.constant(
            type, Casts.convert(value.type(), type, given, explicit, LITERAL_ZONE.get()));
      }
      Object converted = Casts.convert(value.type(), type, given, explicit, Zone.UTC);
      // A conversion whose result would differ in another time zone must wait for the session's.
      boolean sameEverywhere =
          isUnknown(value)
              ? type.scalar().kind() != Kind.TIMESTAMPTZ
                  || converted.equals(
                      Casts.convert(value.type(), type, given, explicit, new Zone.Fixed(-3600)))
              : !Casts.dependsOnSession(value.type(), type);
      if (sameEverywhere) {
        return Exprs.constant(type, converted);
      }
    }
    return new Cast(type, value, explicit);
  }

  static boolean isUnknown(Expr value) {
    return value.type().kind() == Kind.UNKNOWN;
  }

  static List<Kind> kinds(List<Expr> values) {
    return values.stream().map(value -> value.type().kind()).toList();
  }

  private static SqlException noOperator(String symbol, List<Expr> operands, boolean ambiguous) {
    String use =
        (operands.size() == 2 ? operands.getFirst().type().baseName() + " " : "")
            + symbol
            + " "
            + operands.getLast().type().baseName();
    return unresolved(
        "operator " + (ambiguous ? "is not unique: " : "does not exist: ") + use, ambiguous);
  }

  public static SqlException noFunction(String name, List<Expr> arguments, boolean ambiguous) {
    String use =
        arguments.stream()
            .map(argument -> argument.type().baseName())
            .collect(Collectors.joining(", ", name + "(", ")"));
    return unresolved(
        "function " + use + (ambiguous ? " is not unique" : " does not exist"), ambiguous);
  }

  private static SqlException unresolved(String message, boolean ambiguous) {
    return new SqlException(
        ambiguous ? SqlState.AMBIGUOUS_FUNCTION : SqlState.UNDEFINED_FUNCTION,
        message,
        null,
        "You might need to add explicit type casts.");
  }
}
