package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.TypeChange;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.type.EnumType;
import io.anabranch.sql.bind.Binder;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A schema's enum types while they are edited. */
final class TypeDrafts implements Binder.Enums {
  private final List<EnumType> base;
  private final Map<String, EnumType> byName = new HashMap<>();

  private final Collection<Definition> definitions;

  /** Takes a live view of the definitions, among which are the domains. */
  TypeDrafts(List<EnumType> base, Collection<Definition> definitions) {
    this.definitions = definitions;
    this.base = base;
    base.forEach(this::add);
  }

  @Override
  public Optional<EnumType> findType(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  @Override
  public Optional<Domain> findDomain(String name) {
    return definitions.stream()
        .filter(each -> each instanceof Domain && each.name().equals(name))
        .map(Domain.class::cast)
        .findFirst();
  }

  /** A stored cast would keep only the base type, and so miss the checks that a domain gains. */
  Binder.Enums forStoredCasts() {
    return name -> {
      if (findDomain(name).isPresent()) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a cast to a domain in a stored expression is not supported",
            null,
            "Give the domain to a column, and cast to its base type.");
      }
      return findType(name);
    };
  }

  void add(EnumType type) {
    byName.put(type.name(), type);
  }

  void remove(EnumType type) {
    byName.remove(type.name());
  }

  /** In PostgreSQL each table is a type too, so it cannot have an enum's name. */
  void requireFree(String name) {
    if (byName.containsKey(name) || findDomain(name).isPresent()) {
      throw taken(name);
    }
  }

  static SqlException taken(String name) {
    return new SqlException(SqlState.DUPLICATE_OBJECT, "type \"" + name + "\" already exists");
  }

  List<EnumType> all() {
    return List.copyOf(byName.values());
  }

  List<TypeChange> changes() {
    return TypeChange.between(base, byName.values());
  }
}
