package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import io.anabranch.sql.syntax.Write;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Carries out PREPARE and EXECUTE, whose statements share their names with the protocol's. */
record NamedStatements(Session session, NamedObjects objects) {
  private static final Map<String, Type> CATALOG_TYPES = Map.of("oid", Type.OID, "name", Type.NAME);

  void prepare(SessionStatement.Prepare prepare) {
    List<@Nullable Type> declared =
        prepare.types().stream().<@Nullable Type>map(this::declaredType).toList();
    objects.prepare(
        prepare.name(),
        memory -> {
          var shared =
              new SharedStatement(memory.parse(prepare.statement().text()).getFirst(), declared);
          Planned plan = shared.confirmedPlan(session);
          List<Type> types = plan.parameterTypes();
          var statement =
              new PreparedStatement(
                  shared, declared, types, plan.schemaVersion(), session.settings().zone());
          var _ = statement.describeParameters(types);
          return statement;
        });
  }

  /** Returns the statement that this one would now run, if it is an EXECUTE. */
  Optional<PreparedStatement> executedBy(Statement statement) {
    return statement instanceof SessionStatement.Execute execute
        ? objects.findStatement(execute.name()).filter(NamedStatements::isExecutable)
        : Optional.empty();
  }

  Portal bind(SessionStatement.Execute execute) {
    PreparedStatement statement = objects.statement(execute.name());
    if (!isExecutable(statement)) {
      throw SqlException.unsupported("EXECUTE of anything but a query or a write");
    }
    List<Type> types = statement.parameterTypes;
    if (execute.arguments().size() != types.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "wrong number of parameters for prepared statement \"" + execute.name() + "\"");
    }
    List<byte @Nullable []> values = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      values.add(text(execute.arguments().get(i), types.get(i)));
    }
    return new Portal(
        statement, new SentParameters(values, Formats.TEXT, statement, session), Formats.TEXT);
  }

  private static boolean isExecutable(PreparedStatement prepared) {
    return prepared.shared != null
        && (prepared.shared.statement() instanceof Query
            || prepared.shared.statement() instanceof Write);
  }

  private byte @Nullable [] text(Term argument, Type prepared) {
    Type type =
        DeclaredTypes.isOfEnum(prepared)
            ? DeclaredTypes.in(session.work().visibleSchema(), prepared).orElse(Type.TEXT)
            : prepared;
    if (argument.contains(Term.Parameter.class::isInstance)) {
      throw SqlException.unsupported("a parameter in EXECUTE");
    }
    var binder =
        new Binder(
            Scope.EMPTY,
            new Parameters(List.of()),
            name -> session.work().visibleSchema().findType(name));
    Object value =
        Evaluator.constant(
            Typing.assign(binder.bindOpen(argument), type, "parameter"),
            List.of(),
            session.work().statementEnvironment());
    return value == null
        ? null
        : TextFormat.format(type, value, session.settings().zone())
            .getBytes(StandardCharsets.UTF_8);
  }

  private @Nullable Type declaredType(TypeName name) {
    if (session.work().visibleSchema().find(Domain.class, name.name()).isPresent()) {
      throw SqlException.unsupported("a parameter of a domain");
    }
    return !name.array() && CATALOG_TYPES.containsKey(name.name())
        ? CATALOG_TYPES.get(name.name())
        : Binder.type(name, session.work().visibleSchema()::findType).unlimited();
  }
}
