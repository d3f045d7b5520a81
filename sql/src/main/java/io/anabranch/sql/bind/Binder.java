package io.anabranch.sql.bind;

import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.ArrayTyping;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns terms into typed expressions, by PostgreSQL's rules. */
public final class Binder {
  private static final int MAX_TERMS = 2 * Parser.MAX_TOKENS;
  private static final Set<String> SEQUENCE_FUNCTIONS =
      Set.of("nextval", "currval", "setval", "lastval");
  private static final Set<String> CASTS_AS_FUNCTIONS =
      Set.of(
          "bool",
          "date",
          "float4",
          "float8",
          "inet",
          "int2",
          "int4",
          "int8",
          "text",
          "timestamp",
          "timestamptz");

  private static final int TERMS_PER_CHECK = 256;

  /** It is not a field, since a plan that outlives its session may keep a binder. */
  private static final ScopedValue<Runnable> CHECK = ScopedValue.newInstance();

  private final Scope scope;
  private final Parameters parameters;

  private final Enums enums;
  private final AtomicInteger termsBound;

  /** By identity, the terms that the form at hand mentions several times. */
  private final @Nullable IdentityHashMap<Term, Repeated> repeated;

  /** Whether the term at hand may never be computed, as a branch of CASE. */
  private final boolean inBranch;

  private record Repeated(Expr value, int terms) {}

  /** Finds the schema's enums and domains by name. */
  public interface Enums {
    Optional<EnumType> findType(String name);

    default Optional<Domain> findDomain(String name) {
      return Optional.empty();
    }
  }

  public Binder(Scope scope, Parameters parameters) {
    this(scope, parameters, _ -> Optional.empty());
  }

  public Binder(Scope scope, Parameters parameters, Enums enums) {
    this(scope, parameters, enums, new AtomicInteger(), null, false);
  }

  private Binder(
      Scope scope,
      Parameters parameters,
      Enums enums,
      AtomicInteger termsBound,
      @Nullable IdentityHashMap<Term, Repeated> repeated,
      boolean inBranch) {
    this.repeated = repeated;
    this.inBranch = inBranch;
    this.enums = enums;
    this.scope = scope;
    this.parameters = parameters;
    this.termsBound = termsBound;
  }

  /** Runs work in which all binders now and then run a check, which may throw. */
  public static <T> T checkedBy(Runnable check, Supplier<T> work) {
    return ScopedValue.where(CHECK, check).call(work::get);
  }

  /** Runs that check, for other long work of planning. */
  public static void checkCancelled() {
    if (CHECK.isBound()) {
      CHECK.get().run();
    }
  }

  /** Returns a binder for another scope of the same statement. */
  public Binder in(Scope other) {
    return new Binder(other, parameters, enums, termsBound, null, inBranch);
  }

  private Binder forBranches() {
    return new Binder(scope, parameters, enums, termsBound, repeated, scope.isRunAtOnce());
  }

  /** Binds a term whose place gives it no type. A bare string or parameter becomes text. */
  public Expr bind(Term term) {
    return parameters.learn(Typing.resolved(bindOpen(term)));
  }

  /** Binds the argument of a clause that needs one type, such as LIMIT. */
  public Expr bindAs(Term term, Type type, String clause) {
    return convert(bindOpen(term), type, clause);
  }

  /** Gives the type that a clause needs to what {@link #bindOpen} has bound. */
  public Expr convert(Expr value, Type type, String clause) {
    if (!Typing.canAssign(value.type(), type)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type %s, not type %s"
              .formatted(clause, type, value.type().unlimited()));
    }
    return parameters.learn(Typing.assign(value, type, clause));
  }

  /** Binds a condition of the named clause. */
  public Expr condition(Term term, String clause) {
    return bindAs(term, Type.BOOLEAN, clause);
  }

  /** Binds a value to be stored in a column, and converts it to the column's type. */
  public Expr assign(Term term, Column column) {
    return parameters.learn(assign(bindOpen(term), column));
  }

  /**
   * Binds the values of one row. All are read before any is converted, so a parameter that two
   * columns would give different types is refused, and not cut to the first one's.
   */
  public List<Expr> assignAll(List<Term> terms, List<Column> columns) {
    List<Expr> values = terms.stream().map(this::bindOpen).toList();
    return Streams.zip(values.stream(), columns.stream(), Binder::assign)
        .map(parameters::learn)
        .toList();
  }

  /** Converts a value to a column's type, as storing it does. */
  public static Expr assign(Expr value, Column column) {
    return Typing.assign(value, column.type(), column.name());
  }

  /** Resolves a type that is built in. */
  public static Type type(TypeName name) {
    return type(name, _ -> Optional.empty());
  }

  /** Returns the domain that a type's name stands for, if any. */
  public static Optional<Domain> domain(TypeName name, Enums enums) {
    Optional<Domain> domain =
        Type.isBuiltIn(name.name()) ? Optional.empty() : enums.findDomain(name.name());
    if (domain.isPresent() && name.array()) {
      throw SqlException.unsupported("an array of a domain");
    }
    if (domain.isPresent() && !name.modifiers().isEmpty()) {
      throw takesNoModifier(name);
    }
    return domain;
  }

  private static SqlException takesNoModifier(TypeName name) {
    return new SqlException(
        SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name.name() + "\"");
  }

  /** Resolves a type that a column can have. */
  public static Type type(TypeName name, Enums enums) {
    Domain domain = domain(name, enums).orElse(null);
    if (domain != null) {
      if (domain.notNull() || !domain.checks().isEmpty()) {
        throw SqlException.unsupported("a cast to a domain that has constraints");
      }
      return domain.base();
    }
    if (name.array()) {
      return type(name.element(), enums).array();
    }
    // The parser has turned the keyword CHAR into bpchar, so this one was quoted.
    if (name.name().equals("char")) {
      throw SqlException.unsupported("the one-byte type \"char\"");
    }
    Optional<EnumType> own =
        Type.isBuiltIn(name.name()) ? Optional.empty() : enums.findType(name.name());
    if (own.isPresent() && !name.modifiers().isEmpty()) {
      throw takesNoModifier(name);
    }
    return own.map(EnumType::asType).orElseGet(() -> Type.named(name.name(), name.modifiers()));
  }

  /** Tools compare the catalogs' codes with such casts, which mean the same as to char(1). */
  private static boolean isPlainLetter(Term.Cast cast) {
    return cast.type().equals(new TypeName("char", List.of(), false))
        && cast.operand() instanceof Term.Text(String text)
        && text.matches("\\p{Alnum}");
  }

  /** Binds a term, and leaves a bare string, NULL or parameter of the UNKNOWN type. */
  public Expr bindOpen(Term term) {
    Repeated known = repeated == null ? null : repeated.get(term);
    if (known != null) {
      count(known.terms());
      return known.value();
    }
    count(1);
    Expr intercepted = scope.intercept(term, this);
    if (intercepted != null) {
      return intercepted;
    }
    return switch (term) {
      case Term.Null _ -> Exprs.NULL;
      case Term.Truth truth -> truth.value() ? Exprs.TRUE : Exprs.FALSE;
      case Term.Numeral numeral -> Exprs.number(numeral.digits());
      case Term.Text text -> Exprs.literal(text.value());
      case Term.Parameter parameter -> parameters.reference(parameter.index());
      case Term.Name name -> scope.column(name);
      case Term.Operator operator when Expansions.isRow(operator.operands().getFirst()) ->
          repeating(
              Expansions.repeatedFields(operator),
              this::draws,
              binder -> binder.bindOpen(Expansions.rowComparison(operator)));
      case Term.Operator operator ->
          apply(operator.operands(), operands -> Typing.operator(operator.symbol(), operands));
      case Term.Form form -> form(form);
      case Term.Quantified quantified -> quantified(quantified);
      case Term.Call call -> call(call);
      case Term.Cast(Term array, TypeName name) when name.array() ->
          castToArray(array, type(name, enums));
      case Term.Cast cast -> {
        Type type = isPlainLetter(cast) ? Type.named("char", List.of()) : type(cast.type(), enums);
        yield apply(cast.children(), operands -> cast(operands.getFirst(), type));
      }
      case Term.Collate collate -> {
        Term.Collate.requireByteOrder(collate.collation());
        Expr value = bindOpen(collate.value());
        if (!value.type().scalar().isText() && !value.type().equals(Type.UNKNOWN)) {
          throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "collations are not supported by type " + value.type().unlimited());
        }
        yield value;
      }
      case Term.Default _ ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
      case Term.Star _ -> throw SqlException.unsupported("a whole row as a value");
      case Term.Subquery _ -> throw SqlException.unsupported("a subquery");
      case Term.Window _ -> throw SqlException.unsupported("a window function");
      case Term.Subscript _ -> subscripted(ArrayTyping.ELEMENT, term.children());
      case Term.Slice _ -> subscripted(ArrayTyping.SLICE, term.children());
      case Term.Field _ -> throw SqlException.unsupported("a field of a composite value");
    };
  }

  /** Binds a cast to an array type. That of {@code ARRAY[...]} applies to each element. */
  public Expr castToArray(Term array, Type type) {
    if (!Expansions.isConstructor(array)) {
      return apply(List.of(array), operands -> Typing.cast(operands.getFirst(), type));
    }
    return apply(
        array.children(),
        elements ->
            ArrayTyping.construct(
                type.scalar(),
                elements.stream()
                    .map(element -> Typing.cast(requireScalar(element), type.scalar()))
                    .toList()));
  }

  /** As in PostgreSQL, a bare string is read at once, and a typed constant only if it is needed. */
  private Expr cast(Expr value, Type type) {
    try {
      return Typing.cast(value, type);
    } catch (SqlException e) {
      if (inBranch && e.state().blamesValues() && !value.type().equals(Type.UNKNOWN)) {
        return new Expr.Cast(type, value, true);
      }
      throw e;
    }
  }

  private static Expr requireScalar(Expr element) {
    if (element.type().isArray()) {
      throw ArrayValue.severalDimensions();
    }
    return element;
  }

  private Expr subscripted(String function, List<Term> terms) {
    Expr array = bind(terms.getFirst());
    if (!array.type().isArray()) {
      throw ArrayTyping.notSubscriptable(array.type());
    }
    return Typing.function(
        function,
        Stream.concat(
                Stream.of(array),
                terms.stream().skip(1).map(term -> bindAs(term, Type.INTEGER, "a subscript")))
            .toList());
  }

  private Expr form(Term.Form form) {
    List<Term> terms = form.operands();
    return switch (form.kind()) {
      case AND -> new Expr.And(terms.stream().map(term -> condition(term, "AND")).toList());
      case OR -> new Expr.Or(terms.stream().map(term -> condition(term, "OR")).toList());
      case NOT -> new Expr.Not(condition(terms.getFirst(), "NOT"));
      case IS_NULL -> new Expr.IsNull(bindOpen(terms.getFirst()));
      case IS_TRUE -> is(condition(terms.getFirst(), "IS TRUE"), Exprs.TRUE);
      case IS_FALSE -> is(condition(terms.getFirst(), "IS FALSE"), Exprs.FALSE);
      case IS_UNKNOWN -> new Expr.IsNull(condition(terms.getFirst(), "IS UNKNOWN"));
      case IS_DISTINCT_FROM ->
          apply(
              terms,
              pair -> Typing.compare(Expr.Comparison.DISTINCT, pair.getFirst(), pair.getLast()));
      case IN ->
          Expansions.isRow(terms.getFirst())
              ? bindOpen(Expansions.rowMembership(terms))
              : apply(terms, operands -> in(terms, operands));
      case CASE -> forBranches().apply(terms, Retyping::caseOf);
      case CASE_OF ->
          repeating(
              terms.size() > 4 ? Expansions.fields(terms.getFirst()) : List.of(),
              scope::isVolatile,
              binder -> binder.bindOpen(Expansions.searchedCase(form)));
      case ROW -> throw SqlException.unsupported("a row value");
      case ARRAY -> apply(terms, elements -> Typing.function(ArrayTyping.CONSTRUCTOR, elements));
    };
  }

  /**
   * Only the terms show which candidates are columns, since a scope may bind one as a parameter.
   */
  private static Expr in(List<Term> terms, List<Expr> operands) {
    Set<Expr> columns =
        IntStream.range(1, terms.size())
            .filter(i -> terms.get(i).contains(Term.Name.class::isInstance))
            .mapToObj(operands::get)
            .collect(Collectors.toSet());
    return Typing.in(
        operands.getFirst(),
        operands.subList(1, operands.size()),
        candidate -> !columns.isEmpty() && columns.contains(candidate));
  }

  /** Writing out a comparison with a list repeats its value, so the text's size is no bound. */
  private void count(long terms) {
    int count = termsBound.addAndGet((int) Math.min(terms, MAX_TERMS));
    if (count % TERMS_PER_CHECK == 1) {
      checkCancelled();
    }
    if (count > MAX_TERMS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "the statement's expressions are too large");
    }
  }

  /** Returns whether a term takes its type from its place. A parameter may have one already. */
  public boolean isUntyped(Term term) {
    return term instanceof Term.Text
        || term instanceof Term.Null
        || (term instanceof Term.Parameter && bindOpen(term).type().equals(Type.UNKNOWN));
  }

  /** Binds ANY or ALL over an array that has been bound. */
  public Expr quantified(Term.Quantified term, Expr value, Expr array) {
    return parameters.learn(
        Typing.function(
            term.all() ? ArrayTyping.ALL : ArrayTyping.ANY,
            List.of(value, array, Exprs.literal(term.symbol()))));
  }

  private Expr quantified(Term.Quantified term) {
    if (!Expansions.isWrittenOut(term.array())) {
      return quantified(term, bindOpen(term.value()), bindOpen(term.array()));
    }
    List<Term> elements = Expansions.elements(term.array());
    if (elements.isEmpty()) {
      return term.all() ? Exprs.TRUE : Exprs.FALSE;
    }
    return repeating(
        Expansions.repeatsValue(term) ? Expansions.fields(term.value()) : List.of(),
        this::draws,
        binder -> binder.quantified(term, elements));
  }

  private Expr quantified(Term.Quantified term, List<Term> elements) {
    if (Expansions.isRow(term.value())) {
      Term.Form.Kind joined = term.all() ? Term.Form.Kind.AND : Term.Form.Kind.OR;
      return bindOpen(Expansions.each(term.symbol(), term.value(), elements, joined));
    }
    boolean membership = Expansions.isMembership(term);
    int before = termsBound.get();
    Expr given = bindOpen(term.value());
    // Such an array is text, whose trailing blanks count. A pattern meets a char as it is.
    Expr value =
        given.type().kind() == Type.Kind.CHAR
                && Stream.of(Expr.Comparison.values())
                    .anyMatch(each -> each.symbol().equals(term.symbol()))
                && elements.stream().anyMatch(Term.Parameter.class::isInstance)
                && elements.stream().allMatch(this::isUntyped)
            ? Typing.cast(given, Type.TEXT)
            : given;
    if (!membership && elements.size() > 1) {

      count((long) (termsBound.get() - before) * (elements.size() - 1));
    }
    List<Expr> candidates =
        Typing.elements(elements.stream().map(this::bindOpen).map(Binder::requireScalar).toList());
    if (membership) {
      Expr member = Typing.anyOf(value, candidates);
      return parameters.learn(term.all() ? new Expr.Not(member) : member);
    }
    List<Expr> tests =
        candidates.stream()
            .map(candidate -> Typing.operator(term.symbol(), List.of(value, candidate)))
            .map(test -> Typing.condition(test, "ANY or ALL"))
            .toList();
    return parameters.learn(term.all() ? new Expr.And(tests) : new Expr.Or(tests));
  }

  /**
   * Binds a form that mentions some terms several times. Each is bound once, so that a subquery in
   * it is one subquery.
   *
   * @param mustBeHeld tells the values that may also be computed only once
   */
  private Expr repeating(
      List<Term> terms, Predicate<Expr> mustBeHeld, Function<Binder, Expr> form) {
    var bound = new IdentityHashMap<Term, Repeated>();
    List<Term> held = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (Term term : terms) {
      if (!isUntyped(term) && !Expansions.isRow(term)) {
        int before = termsBound.get();
        Expr value = bindOpen(term);
        bound.put(term, new Repeated(value, termsBound.getAndSet(before) - before));
        if (mustBeHeld.test(value)) {
          held.add(term);
          values.add(value);
        }
      }
    }
    if (bound.isEmpty()) {
      return form.apply(this);
    }
    if (repeated != null) {
      bound.putAll(repeated);
    }
    var binder = new Binder(scope, parameters, enums, termsBound, bound, inBranch);
    return held.isEmpty()
        ? form.apply(binder)
        : scope.holding(
            values,
            standIns -> {
              Streams.forEachPair(
                  held.stream(),
                  standIns.stream(),
                  (term, value) -> bound.put(term, new Repeated(value, 1)));
              return form.apply(binder);
            });
  }

  /** The clock only rises, so comparisons of order may read it again, and a shard can make them. */
  private boolean draws(Expr value) {
    return scope.isVolatile(new Expr.Pinned(Environment.DEFAULT, value));
  }

  private static Expr is(Expr condition, Expr truth) {
    return new Expr.Not(new Expr.Compare(Expr.Comparison.DISTINCT, condition, truth));
  }

  private Expr call(Term.Call call) {
    String name = call.name();
    if (Aggregate.isAggregate(name)) {
      throw new SqlException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed here");
    }
    if (SEQUENCE_FUNCTIONS.contains(name)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          name + " is not supported here",
          null,
          "A column's default can call nextval, with a constant name.");
    }
    if (name.equals("anabranch_few_keys") && !VersionGate.allows(7)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          name + " needs version 7, which the cluster does not use yet",
          null,
          "Run: anabranch upgrade finish");
    }
    Binder binder = name.equals("coalesce") ? forBranches() : this;
    Expr result =
        binder.apply(
            call.arguments(),
            arguments ->
                CASTS_AS_FUNCTIONS.contains(name) && arguments.size() == 1
                    ? Typing.cast(arguments.getFirst(), Type.named(name, List.of()))
                    : Typing.function(name.equals("position") ? "strpos" : name, arguments));
    if (!call.equals(Term.Call.of(name, call.arguments()))) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, name + " is not an aggregate function");
    }
    return result;
  }

  /** Binds operands and combines them, which is where a parameter may get its type. */
  private Expr apply(List<Term> terms, Function<List<Expr>, Expr> combine) {
    List<Expr> operands = terms.stream().map(this::bindOpen).toList();
    Expr result = combine.apply(operands);
    return operands.stream().anyMatch(Expr.Parameter.class::isInstance)
        ? parameters.learn(result)
        : result;
  }
}
