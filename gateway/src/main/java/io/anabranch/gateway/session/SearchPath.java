package io.anabranch.gateway.session;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A name without a schema is always in public, so a search path that says otherwise is refused. */
final class SearchPath {
  private static final Splitter ENTRIES = Splitter.on(',').trimResults(CharMatcher.anyOf(" \""));

  private SearchPath() {}

  /** Refuses DDL whose object PostgreSQL would put or find in another schema than public. */
  static void requireHonoured(Ddl statement, Session session, Predicate<String> schemaExists) {
    boolean unqualified =
        switch (statement) {
          case Ddl.CreateTable create -> create.name().schema() == null;
          case Ddl.CreateView create -> create.name().schema() == null;
          case Ddl.CreateType create -> create.name().schema() == null;
          case Ddl.CreateSequence create -> create.name().schema() == null;
          case Ddl.CreateDomain create -> create.name().schema() == null;
          default -> false;
        };
    List<String> path =
        ENTRIES
            .splitToStream(session.settings().get(Setting.SEARCH_PATH))
            .map(entry -> entry.equals("$user") ? session.user() : entry)
            .toList();
    List<String> optional =
        skippedIfMissing(statement).stream()
            .filter(name -> name.schema() == null)
            .map(RelationName::name)
            .toList();
    if ((unqualified
            && path.stream().takeWhile(entry -> !entry.equals("public")).anyMatch(schemaExists))
        || (!optional.isEmpty()
            && relationsOn(path, session.work().visibleSchema()).anyMatch(optional::contains))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "choosing a schema other than public by search_path is not supported",
          null,
          "Write the schema before the name.");
    }
  }

  private static List<RelationName> skippedIfMissing(Ddl statement) {
    return switch (statement) {
      case Ddl.AlterTable alter when alter.ifExists() -> List.of(alter.name());
      case Ddl.AlterView alter when alter.ifExists() -> List.of(alter.name());
      case Ddl.AlterSequence alter when alter.ifExists() -> List.of(alter.name());
      case Ddl.RenameSequence alter when alter.ifExists() -> List.of(alter.name());
      case Ddl.RenameIndex alter when alter.ifExists() -> List.of(alter.name());
      case Ddl.DropTable drop when drop.ifExists() -> drop.names();
      case Ddl.DropView drop when drop.ifExists() -> drop.names();
      case Ddl.DropSequence drop when drop.ifExists() -> drop.names();
      case Ddl.DropIndex drop when drop.ifExists() -> drop.names();
      default -> List.of();
    };
  }

  /** Returns the names of the relations in those schemas of a path that are not public. */
  private static Stream<String> relationsOn(List<String> path, Schema schema) {
    return Stream.concat(
        schema.tables().stream()
            .filter(table -> table.namespace() != null && path.contains(table.namespace()))
            .flatMap(table ->
                Stream.concat(Stream.of(table.name()), table.indexes().stream().map(Index::name))),
        schema.definitions().stream()
            .filter(each ->
                each.isRelation() && each.namespace() != null && path.contains(each.namespace()))
            .map(Definition::name));
  }
}
