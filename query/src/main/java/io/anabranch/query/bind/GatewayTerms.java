package io.anabranch.query.bind;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.ArrayText;
import io.anabranch.query.run.CatalogType;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.Slots;
import io.anabranch.query.run.SubqueryValues;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Expansions;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the terms that only a gateway can evaluate: subqueries, system functions, and the arrays
 * and types of the system catalogs.
 */
final class GatewayTerms {
  private static final Set<String> OBJECT_TYPES = Set.of("regclass", "regtype", "regnamespace");

  private static final Set<String> PATH_OPERATORS = Set.of("?|", "?&", "#>", "#>>", "#-");

  private final Names names;
  private final Binder binder;
  private final Slots slots;

  GatewayTerms(Names names, Binder binder) {
    this.names = names;
    this.binder = binder;
    this.slots = names.slots();
  }

  /** Returns null for a term that the binder knows. */
  @Nullable Expr bind(Term term) {
    return switch (term) {
      case Term.Call call
          when call.name().equals("jsonb_set")
              && hasPath(call.arguments())
              && call.equals(Term.Call.of(call.name(), call.arguments())) ->
          withPath(call.arguments(), operands -> Typing.function(call.name(), operands));
      case Term.Operator(String symbol, List<Term> terms)
          when PATH_OPERATORS.contains(symbol) && hasPath(terms) ->
          withPath(terms, operands -> Typing.operator(symbol, operands));
      case Term.Call call -> call(call);
      case Term.Cast cast -> cast(cast);
      case Term.Operator(String symbol, List<Term> operands)
          when symbol.equals("||") && operands.stream().anyMatch(GatewayTerms::isObject) ->
          binder.bind(
              new Term.Operator(symbol, operands.stream().map(GatewayTerms::shown).toList()));
      case Term.Operator(String symbol, List<Term> operands)
          when symbol.equals("||")
              && operands.size() == 2
              && operands.stream().anyMatch(this::isArray)
              && operands.stream()
                  .allMatch(operand -> isArray(operand) || operand instanceof Term.Name) ->
          joined(operands);
      case Term.Operator operator
          when !isEquality(operator) && operator.operands().stream().anyMatch(this::isArray) ->
          throw SqlException.unsupported("the operator " + operator.symbol() + " on arrays");
      case Term.Operator operator when isEquality(operator) && comparesOids(operator.operands()) ->
          binder.bind(
              new Term.Operator(
                  operator.symbol(),
                  operator.operands().stream().map(GatewayTerms::asOid).toList()));
      case Term.Form(Term.Form.Kind kind, List<Term> operands)
          when kind == Term.Form.Kind.IN && comparesOids(operands) ->
          binder.bind(new Term.Form(kind, operands.stream().map(GatewayTerms::asOid).toList()));
      case Term.Subquery subquery -> new Subqueries(names).value(subquery);
      case Term.Quantified quantified
          when quantified.array() instanceof Term.Subquery(Term.Subquery.Use use, Query query)
              && use == Term.Subquery.Use.ARRAY ->
          new Subqueries(names).quantified(quantified, query, binder);
      case Term.Quantified quantified -> {
        Expr overParameter = names.binding().arrays().bind(quantified, binder);
        yield overParameter != null || isWrittenOut(quantified.array())
            ? overParameter
            : quantified(quantified);
      }
      case Term.Form form when form.kind() == Term.Form.Kind.ARRAY -> array(form.operands());
      case Term.Subscript subscript ->
          element(
              subscript.array(),
              subscript.index(),
              subscript.array() instanceof Term.Call ? Type.TEXT : Type.INTEGER);
      case Term.Field field when SetFunctions.EXPANDED_FIELDS.contains(field.name()) ->
          element(
              field.value(),
              new Term.Numeral(
                  String.valueOf(SetFunctions.EXPANDED_FIELDS.indexOf(field.name()) + 1)),
              Type.INTEGER);
      default -> null;
    };
  }

  /** Returns whether the second operand is an array of constants and parameters. */
  private static boolean hasPath(List<Term> operands) {
    return operands.size() > 1
        && !(operands.get(1) instanceof Term.Text)
        && isWrittenOut(operands.get(1))
        && !operands
            .get(1)
            .contains(part ->
                part instanceof Term.Name
                    || part instanceof Term.Call
                    || part instanceof Term.Subquery);
  }

  /** A path into jsonb, or a list of its keys, is taken as the text of an array. */
  private Expr withPath(List<Term> terms, Function<List<Expr>, Expr> combine) {
    List<Expr> operands =
        IntStream.range(0, terms.size())
            .mapToObj(i -> i == 1 ? path(terms.get(i)) : binder.bindOpen(terms.get(i)))
            .toList();
    return names.binding().parameters().learn(combine.apply(operands));
  }

  private Expr path(Term array) {
    List<Expr> keys = new ArrayList<>();
    for (Expr key :
        Typing.elements(Expansions.elements(array).stream().map(binder::bindOpen).toList())) {
      if (!key.type().isText() && !key.type().equals(Type.UNKNOWN)) {
        throw new SqlException(
            SqlState.UNDEFINED_FUNCTION,
            "a path or a list of keys in jsonb must be text[], not %s[]"
                .formatted(key.type().unlimited().sqlName()),
            null,
            "Cast the array to text[].");
      }
      keys.add(names.binding().parameters().learn(Typing.cast(key, Type.TEXT)));
    }
    return textOfArray(keys);
  }

  private static boolean isEquality(Term.Operator operator) {
    return operator.symbol().equals("=") || operator.symbol().equals("<>");
  }

  private static boolean comparesOids(List<Term> operands) {
    return operands.stream().anyMatch(GatewayTerms::isToRegclass)
        && operands.stream().noneMatch(Term.Text.class::isInstance);
  }

  /** The result of to_regclass is held as its name. */
  private static Term asOid(Term term) {
    return isToRegclass(term) ? Term.Call.of("regclassin", List.of(term)) : term;
  }

  private static boolean isToRegclass(Term term) {
    return term instanceof Term.Call call && call.name().equals("to_regclass");
  }

  /** An array is held as its text, which orders and joins in another way. */
  private boolean isArray(Term term) {
    return switch (term) {
      case Term.Form form -> form.kind() == Term.Form.Kind.ARRAY;
      case Term.Subquery subquery -> subquery.use() == Term.Subquery.Use.ARRAY;
      case Term.Cast cast -> cast.type().array();
      case Term.Name name ->
          names
              .find(name)
              .map(found -> found.column().catalogType())
              .filter(CatalogType.Array.class::isInstance)
              .isPresent();
      default -> false;
    };
  }

  /** Returns the term as it prints: a cast to regclass or the like shows the object's name. */
  static Term shown(Term term) {
    return isObject(term) ? new Term.Cast(term, new TypeName("text", List.of(), false)) : term;
  }

  private static boolean isObject(Term term) {
    return term instanceof Term.Cast(_, TypeName type)
        && OBJECT_TYPES.contains(type.name())
        && !type.array();
  }

  /** Returns what a bound term is to clients. A cast to text leaves no trace in the expression. */
  static @Nullable CatalogType catalogType(Term term, Expr value, Slots slots) {
    return term instanceof Term.Cast(_, TypeName type)
            && !type.array()
            && !type.name().equals("name")
        ? null
        : slots.catalogType(value);
  }

  static CatalogType arrayOf(Type element, @Nullable CatalogType shownAs) {
    if (shownAs instanceof CatalogType.Array) {
      throw SqlException.unsupported("an array of several dimensions");
    }
    return new CatalogType.Array(element.unlimited(), shownAs, false);
  }

  static boolean isWrittenOut(Term array) {
    return array instanceof Term.Cast cast
        ? cast.type().array() && isWrittenOut(cast.operand())
        : array instanceof Term.Text
            || (array instanceof Term.Form form && form.kind() == Term.Form.Kind.ARRAY);
  }

  private @Nullable Expr call(Term.Call call) {
    if (call.name().equals("anabranch_shard_of") && call.arguments().size() == 1) {
      return Typing.function(
          call.name(),
          List.of(
              binder.bind(call.arguments().getFirst()),
              Exprs.constant(Type.INTEGER, (long) names.binding().database().shardCount())));
    }
    if (call.name().equals("pg_typeof") && call.arguments().size() == 1) {
      return Exprs.constant(
          Type.TEXT, binder.bind(call.arguments().getFirst()).type().unlimited().sqlName());
    }
    if (call.name().equals("json_build_object") && names.binding().readsCatalogs()) {
      return jsonObject(call.arguments());
    }
    if (Windows.builtIn(call.name()).isPresent()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "window function " + call.name() + " requires an OVER clause");
    }
    Database.Routine function = names.binding().database().function(call.name()).orElse(null);
    if (function == null) {
      return null;
    }
    if (call.arguments().size() < function.required()
        || call.arguments().size() > function.parameters().size()) {
      throw SetFunctions.wrongArgumentCount(call);
    }
    List<Expr> bound =
        IntStream.range(0, call.arguments().size())
            .mapToObj(i -> {
              Term argument = call.arguments().get(i);
              Type type = function.parameters().get(i);
              return binder.bindAs(
                  type.isInteger() ? asOid(argument) : argument, type, call.name());
            })
            .toList();
    List<Formula> arguments = Formula.all(bound);
    Slots.Computation body =
        execution -> function.body().apply(execution, Formula.evaluate(arguments, execution));
    return slots.holding(
        function.isVoid() ? CatalogType.Scalar.VOID : null,
        function.hasEffect()
            ? slots.withEffect(function.result(), arguments, body)
            : slots.computed(function.result(), arguments, body));
  }

  private Expr jsonObject(List<Term> terms) {
    if (terms.size() % 2 != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
    }
    List<Formula> parts = new ArrayList<>();
    for (Term term : terms) {
      Expr value =
          parts.size() % 2 == 0 ? Typing.cast(binder.bind(term), Type.TEXT) : binder.bind(term);
      parts.add(new Formula(Typing.cast(Typing.function("to_jsonb", List.of(value)), Type.TEXT)));
    }
    return slots.holding(
        CatalogType.Scalar.JSON,
        slots.computed(
            Type.TEXT,
            parts,
            execution -> {
              List<Object> values = Formula.evaluate(parts, execution);
              var object = new StringJoiner(", ", "{", "}");
              for (int i = 0; i < values.size(); i += 2) {
                if (values.get(i) == null) {
                  throw new SqlException(
                      SqlState.INVALID_PARAMETER_VALUE, "argument " + (i + 1) + " cannot be null");
                }
                object.add(values.get(i) + " : " + values.get(i + 1));
              }
              return object.toString();
            }));
  }

  private @Nullable Expr cast(Term.Cast cast) {
    if (cast.type().array()) {
      return arrayValue(cast.operand());
    }
    return switch (cast.type().name()) {
      case "oid" -> {
        Term value = asOid(cast.operand());
        yield binder.bind(
            Term.Call.of(
                "oid",
                List.of(
                    value instanceof Term.Parameter && binder.isUntyped(value)
                        ? new Term.Cast(value, new TypeName("int8", List.of(), false))
                        : value)));
      }
      case "name" ->
          Typing.function("name", List.of(Typing.cast(binder.bind(cast.operand()), Type.TEXT)));
      case "int4" ->
          cast.operand() instanceof Term.Cast(_, TypeName from) && from.name().equals("oid")
              ? Typing.function("anabranch_signed", List.of(binder.bind(cast.operand())))
              : null;
      case "regproc" -> Typing.cast(binder.bind(cast.operand()), Type.TEXT);
      // A name stands for its number, to be compared; a number for its name, to be shown.
      case String type when OBJECT_TYPES.contains(type) ->
          call(
              Term.Call.of(
                  type + (isNumber(cast.operand()) ? "out" : "in"), List.of(cast.operand())));
      case "text", "varchar" ->
          cast.operand() instanceof Term.Cast object && findsObject(object)
              ? binder.bind(new Term.Cast(new Term.Cast(object, object.type()), cast.type()))
              : null;
      default -> null;
    };
  }

  /** Returns whether the cast turns an object's name into its number. */
  private boolean findsObject(Term.Cast cast) {
    return isObject(cast) && !isNumber(cast.operand());
  }

  private boolean isNumber(Term term) {
    return binder.bind(term).type().isInteger();
  }

  /** Joins arrays, as psql does with a table's options. One that is NULL is left out. */
  private Expr joined(List<Term> terms) {
    List<Formula> arrays = Formula.all(terms.stream().map(this::arrayValue).toList());
    return slots.computed(
        Type.TEXT,
        arrays,
        execution -> {
          List<ArrayText> given =
              Formula.evaluate(arrays, execution).stream()
                  .filter(Objects::nonNull)
                  .map(text -> ArrayText.parse((String) text))
                  .toList();
          return given.isEmpty()
              ? null
              : ArrayText.format(
                  given.stream().flatMap(array -> array.elements().stream()).toList());
        });
  }

  private Expr array(List<Term> terms) {
    requireCatalogs(names);
    return textOfArray(terms.stream().map(binder::bind).toList());
  }

  private Expr textOfArray(List<Expr> values) {
    List<Formula> elements = Formula.all(values);
    return slots.computed(
        Type.TEXT,
        elements,
        execution ->
            ArrayText.format(
                elements.stream()
                    .<@Nullable String>map(
                        element -> text(element.type(), element.evaluate(execution), execution))
                    .toList()));
  }

  static void requireCatalogs(Names names) {
    if (!names.binding().readsCatalogs()) {
      throw SqlException.unsupported("an array, outside the system catalogs,");
    }
  }

  /**
   * Binds an array, which is held as its text. Outside the catalogs, only a system function gives
   * one.
   */
  private Expr arrayValue(Term term) {
    if (!(term instanceof Term.Call call
            && names.binding().database().function(call.name()).isPresent())
        && !(term instanceof Term.Subquery)) {
      requireCatalogs(names);
    }
    Expr array = binder.bindOpen(term);
    if (term instanceof Term.Subquery) {
      requireCatalogs(names);
    }
    if (array.type().equals(Type.JSONB)) {
      throw SqlException.unsupported("using jsonb as an array");
    }
    return binder.convert(array, Type.TEXT, "an array operation");
  }

  private Expr element(Term arrayTerm, Term indexTerm, Type otherwise) {
    Expr whole = arrayValue(arrayTerm);
    Type type =
        slots.catalogType(whole) instanceof CatalogType.Array known ? known.element() : otherwise;
    Formula array = new Formula(whole);
    Formula index = new Formula(binder.bindAs(indexTerm, Type.BIGINT, "a subscript"));
    return slots.computed(
        type,
        List.of(array, index),
        execution ->
            array.evaluate(execution) instanceof String text
                    && index.evaluate(execution) instanceof Long position
                ? value(type, ArrayText.parse(text).get(position), execution)
                : null);
  }

  private Expr quantified(Term.Quantified term) {
    Expr value = binder.bind(term.value());
    // Wide enough that an element which is merely different is no error.
    Type element = value.type().isInteger() ? Type.NUMERIC : value.type().unlimited();
    Formula array = new Formula(arrayValue(term.array()));
    var subject = new Formula(value);
    List<Expr.Parameter> pair = slots.registers(List.of(value.type(), element));
    var test =
        new Formula(
            Typing.condition(Typing.operator(term.symbol(), List.copyOf(pair)), "ANY or ALL"));
    boolean all = term.all();
    Expr any =
        slots.computed(
            Type.BOOLEAN,
            List.of(subject, array),
            execution -> {
              if (!(array.evaluate(execution) instanceof String text)) {
                return null;
              }
              Object held = subject.evaluate(execution);
              RowSource pairs =
                  RowSource.of(
                      Lists.transform(
                          ArrayText.parse(text).elements(),
                          each -> Arrays.asList(held, value(element, each, execution))));
              return SubqueryValues.any(
                  pairs,
                  row -> {
                    execution.load(pair, row);
                    return test.evaluate(execution) instanceof Boolean holds ? holds != all : null;
                  },
                  execution);
            });
    return all ? new Expr.Not(any) : any;
  }

  private static @Nullable String text(Type type, @Nullable Object value, Execution execution) {
    return value == null ? null : TextFormat.format(type, value, execution.zone());
  }

  private static @Nullable Object value(Type type, @Nullable String text, Execution execution) {
    return text == null ? null : TextFormat.parse(type, text, execution.zone());
  }
}
