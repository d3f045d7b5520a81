package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import io.anabranch.query.bind.Positions;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.sql.bind.Parameters;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One session's hold on a statement, with the types that its client was told and will go on
 * expecting, whatever the schema becomes.
 */
final class PreparedStatement {
  /** Null if the text held no statement. */
  @Nullable SharedStatement shared;

  /** The types in which the client encodes binary parameters. */
  List<Type> parameterTypes;

  /** The types that the client named itself, with null for the others. */
  final List<@Nullable Type> declared;

  /** The numbers by which it named them in Parse. */
  List<Integer> declaredOids = List.of();

  final ConversionZones zones;
  final Reshaper reshaper;

  private final @Nullable Zone preparedIn;
  private @Nullable SharedStatement withOwnLiterals;
  private boolean parametersSettled;
  private boolean parametersDescribed;
  private @Nullable List<ResultColumn> described;

  /** Makes one that is run at once, so that neither the schema nor the zone changes under it. */
  PreparedStatement(
      @Nullable SharedStatement shared, List<@Nullable Type> declared, List<Type> parameterTypes) {
    this(shared, declared, parameterTypes, 0, null);
  }

  /** Makes one whose types come from this version of the schema, or a later one. */
  PreparedStatement(
      @Nullable SharedStatement shared,
      List<@Nullable Type> declared,
      List<Type> parameterTypes,
      long schemaVersion,
      @Nullable Zone preparedIn) {
    this.preparedIn = preparedIn;
    this.zones = new ConversionZones(schemaVersion);
    this.reshaper = new Reshaper(zones);
    this.declared = declared;
    this.shared = shared;
    this.parameterTypes = parameterTypes;
  }

  /** As in PostgreSQL, a literal means what it meant in the zone in which it was prepared. */
  SharedStatement runIn(Zone zone) {
    SharedStatement given = Objects.requireNonNull(shared);
    if (preparedIn == null || preparedIn.equals(zone)) {
      return given;
    }
    if (withOwnLiterals == null) {
      withOwnLiterals = given.withLiteralsIn(preparedIn);
    }
    return withOwnLiterals;
  }

  /**
   * Does something that plans {@link #shared}. If a merge has left a parameter between columns of
   * two types, the statement from then on declares the type that it was prepared with.
   */
  <T> T keepingTypes(Function<SharedStatement, T> planning) {
    while (true) {
      SharedStatement given = Objects.requireNonNull(shared);
      try {
        return planning.apply(given);
      } catch (SqlException e) {
        List<@Nullable Type> types = new ArrayList<>(given.declaredTypes());
        int parameter =
            IntStream.range(0, types.size())
                .filter(i -> types.get(i) == null && isMendedByItsType(e, i))
                .findFirst()
                .orElseThrow(() -> e);
        types.set(parameter, parameterTypes.get(parameter));
        shared = given.withTypes(types);
        withOwnLiterals = null;
      }
    }
  }

  /** A declared parameter is converted unchecked, so a time could be read in the wrong zone. */
  private boolean isMendedByItsType(SqlException error, int parameter) {
    return parametersSettled
        && Objects.equals(Parameters.inconsistent(parameter).getMessage(), error.getMessage())
        && (parameterTypes.get(parameter).isInteger() || parameterTypes.get(parameter).isText());
  }

  /** Returns the columns that the client expects, which are these if it has been told of none. */
  List<ResultColumn> expected(List<ResultColumn> planned) {
    return described == null ? planned : described;
  }

  boolean areParametersDescribed() {
    return parametersDescribed;
  }

  /** Returns whether a type was inferred from a cached schema, which may have been stale. */
  boolean hasUnsettledTypes() {
    return !parametersSettled
        && IntStream.range(0, parameterTypes.size()).anyMatch(this::isInferred);
  }

  /** Drivers insist on the number that they gave, also of a domain or an array of an enum. */
  int oidOf(int parameter) {
    return parameter < declaredOids.size() && declaredOids.get(parameter) >= EnumType.FIRST_OID
        ? declaredOids.get(parameter)
        : parameterTypes.get(parameter).oid();
  }

  boolean isInferred(int parameter) {
    return parameter >= declared.size() || declared.get(parameter) == null;
  }

  /** Takes the types of a confirmed plan, by which binary values are read from now on. */
  void settleParameters(List<Type> confirmed) {
    parameterTypes = confirmed;
    parametersSettled = true;
  }

  List<Type> describeParameters(List<Type> confirmed) {
    if (!parametersDescribed) {
      settleParameters(confirmed);
    }
    parametersDescribed = true;
    return parameterTypes;
  }

  List<ResultColumn> describe(Planned plan) {
    return describe(Objects.requireNonNull(plan.columns()), plan.positions());
  }

  List<ResultColumn> describe(List<ResultColumn> planned, Positions positions) {
    if (described == null) {
      described = planned;
      reshaper.noteDescribed(positions);
    }
    return described;
  }
}
