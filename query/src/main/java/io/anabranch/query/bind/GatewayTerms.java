package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.ParameterSlots.Trait;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the terms that only a gateway can evaluate: subqueries, system functions, and the types of
 * the system catalogs.
 */
final class GatewayTerms {
  private static final Map<String, Set<Trait>> SEQUENCE_FUNCTIONS =
      Map.of(
          "nextval", Set.of(Trait.READS_SEQUENCE, Trait.MOVES_SEQUENCE),
          "setval", Set.of(Trait.MOVES_SEQUENCE),
          "currval", Set.of(Trait.READS_SEQUENCE),
          "lastval", Set.of(Trait.READS_SEQUENCE));

  private static final Set<String> OBJECT_TYPES = Set.of("regclass", "regtype", "regnamespace");

  private static final Term ONE = new Term.Numeral("1");

  private final Names names;
  private final Binder binder;
  private final ParameterSlots slots;

  GatewayTerms(Names names, Binder binder) {
    this.names = names;
    this.binder = binder;
    this.slots = names.slots();
  }

  /** Returns null for a term that the binder knows. */
  @Nullable Expr bind(Term term) {
    return switch (term) {
      case Term.Call call -> call(call);
      case Term.Cast cast -> cast(cast);
      case Term.Operator(String symbol, List<Term> operands)
          when symbol.equals("||") && operands.stream().anyMatch(GatewayTerms::isObject) ->
          binder.bind(
              new Term.Operator(symbol, operands.stream().map(GatewayTerms::shown).toList()));

      case Term.Operator operator when isEquality(operator) && comparesOids(operator.operands()) ->
          binder.bind(
              new Term.Operator(
                  operator.symbol(),
                  operator.operands().stream().map(GatewayTerms::asOid).toList()));
      case Term.Operator operator when isEquality(operator) && names.binding().readsCatalogs() -> {
        inferLetter(operator.operands());
        yield null;
      }
      case Term.Form(Term.Form.Kind kind, List<Term> operands)
          when kind == Term.Form.Kind.IN && comparesOids(operands) ->
          binder.bind(new Term.Form(kind, operands.stream().map(GatewayTerms::asOid).toList()));
      case Term.Subquery subquery -> new Subqueries(names).value(subquery);
      case Term.Quantified quantified
          when quantified.array() instanceof Term.Subquery rows && rows.isList() ->
          new Subqueries(names).quantified(quantified, rows, binder);
      case Term.Quantified quantified -> names.binding().arrays().bind(quantified, binder);
      case Term.Subscript(Term.Name column, Term index)
          when names.binding().readsCatalogs() && binder.bind(column).type().equals(Type.NAME) ->
          binder.bind(
              Term.Call.of(
                  "substr", List.of(column, new Term.Operator("+", List.of(index, ONE)), ONE)));
      case Term.Field field
          when SetFunctions.EXPANDED_FIELDS.contains(field.name())
              && names.binding().readsCatalogs() ->
          binder.bind(
              new Term.Subscript(
                  field.value(),
                  new Term.Numeral(
                      String.valueOf(SetFunctions.EXPANDED_FIELDS.indexOf(field.name()) + 1))));
      default -> null;
    };
  }

  private static boolean isEquality(Term.Operator operator) {
    return operator.symbol().equals("=") || operator.symbol().equals("<>");
  }

  /** A driver that reads a catalog's letter as bytes must be able to pass it back. */
  private void inferLetter(List<Term> operands) {
    if (operands.getFirst() instanceof Term.Name column
        && operands.getLast() instanceof Term.Parameter parameter
        && binder.isUntyped(parameter)
        && binder.bind(column).type().equals(Type.LETTER)) {
      var _ =
          names.binding().parameters().learn(new Expr.Parameter(Type.LETTER, parameter.index()));
    }
  }

  private static boolean comparesOids(List<Term> operands) {
    return operands.stream().anyMatch(GatewayTerms::isToRegclass)
        && operands.stream().noneMatch(Term.Text.class::isInstance);
  }

  /** The result of to_regclass is held as its name. */
  private static Term asOid(Term term) {
    return isToRegclass(term) ? Term.Call.of("regclassin", List.of(term)) : term;
  }

  /** A function that takes a relation's name looks it up by itself. */
  private static Term asName(Term term) {
    return term instanceof Term.Cast(Term.Text name, TypeName type)
            && type.name().equals("regclass")
        ? name
        : shown(term);
  }

  private static boolean isToRegclass(Term term) {
    return term instanceof Term.Call call && call.name().equals("to_regclass");
  }

  /** Returns the term as it prints: a cast to regclass or the like shows the object's name. */
  static Term shown(Term term) {
    return isObject(term) ? asText(term) : term;
  }

  private static Term asText(Term term) {
    return new Term.Cast(term, new TypeName("text", List.of(), false));
  }

  private static boolean isObject(Term term) {
    return term instanceof Term.Cast(_, TypeName type)
        && OBJECT_TYPES.contains(type.name())
        && !type.array();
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
              return type.equals(Type.UNKNOWN)
                  ? binder.bind(asText(asName(argument)))
                  : binder.bindAs(
                      type.isInteger() ? asOid(argument) : asName(argument), type, call.name());
            })
            .toList();
    List<Formula> arguments = Formula.all(bound);
    ParameterSlots.Computation body =
        execution -> function.body().apply(execution, Formula.evaluate(arguments, execution));
    Set<Trait> traits = SEQUENCE_FUNCTIONS.getOrDefault(call.name(), Set.of());
    return function.hasEffect() || !traits.isEmpty()
        ? slots.withEffect(function.result(), arguments, traits, body)
        : slots.computed(function.result(), arguments, body);
  }

  private @Nullable Expr cast(Term.Cast cast) {
    if (cast.type().array()) {
      return switch (cast.type().name()) {
        case "oid" -> castToArrayOf(Type.OID, cast.operand());
        case "name" -> castToArrayOf(Type.NAME, cast.operand());
        case String type when OBJECT_TYPES.contains(type) ->
            throw SqlException.unsupported("an array of " + type);
        default -> null;
      };
    }
    return switch (cast.type().name()) {
      case "oid" -> castTo(Type.OID, Type.BIGINT, asOid(cast.operand()));
      case "oidvector" ->
          cast.operand() instanceof Term.Text
              ? null
              : new Expr.Cast(
                  Type.OIDVECTOR, binder.castToArray(cast.operand(), Type.OID.array()), true);
      case "name" -> castTo(Type.NAME, Type.TEXT, cast.operand());
      // The binder takes other letters as char(1), to which a space is nothing.
      case "char" ->
          cast.operand().equals(new Term.Text(" ")) ? Exprs.constant(Type.TEXT, " ") : null;
      case "regproc" ->
          Typing.function(
              "replace",
              List.of(
                  Typing.cast(binder.bind(cast.operand()), Type.TEXT),
                  Exprs.literal("pg_catalog."),
                  Exprs.literal("")));
      // The catalogs hold a function as its bare name.
      case "regprocedure" ->
          names.binding().readsCatalogs() && cast.operand() instanceof Term.Text(String signature)
              ? Exprs.constant(Type.TEXT, signature.replaceAll("^pg_catalog\\.|\\(.*", ""))
              : null;
      // A name stands for its number, to be compared; a number for its name, to be shown.
      case String type when OBJECT_TYPES.contains(type) -> {
        Term operand = withoutRepeats(cast).operand();
        yield call(Term.Call.of(type + (isNumber(operand) ? "out" : "in"), List.of(operand)));
      }
      case "text", "varchar" ->
          cast.operand() instanceof Term.Cast object && findsObject(object)
              ? binder.bind(
                  new Term.Cast(
                      Term.Call.of(object.type().name() + "out", List.of(object)), cast.type()))
              : null;
      default -> null;
    };
  }

  /**
   * Casts to a type of the catalogs. A bare parameter is sent in the other, which all drivers know.
   */
  private Expr castTo(Type type, Type ofParameter, Term value) {
    return Typing.cast(
        value instanceof Term.Parameter && binder.isUntyped(value)
            ? binder.bindAs(value, ofParameter, "a cast")
            : binder.bind(value),
        type);
  }

  /** A literal is read as texts first, since only a cast wraps or cuts an element. */
  private Expr castToArrayOf(Type element, Term value) {
    return value instanceof Term.Text
        ? Typing.cast(binder.castToArray(value, Type.TEXT.array()), element.array())
        : binder.castToArray(value, element.array());
  }

  /** Returns whether the cast turns an object's name into its number. */
  private boolean findsObject(Term.Cast cast) {
    return isObject(cast) && !isNumber(withoutRepeats(cast).operand());
  }

  private static Term.Cast withoutRepeats(Term.Cast cast) {
    return cast.operand() instanceof Term.Cast inner && inner.type().equals(cast.type())
        ? withoutRepeats(inner)
        : cast;
  }

  private boolean isNumber(Term term) {
    return binder.bind(term).type().isInteger();
  }
}
