package io.anabranch.merge;

import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.EnumType.Label;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.print.SqlPrinter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The statements for a change's enum types. Each type takes its last form before any column is
 * converted. One that a conversion needs and the result lacks is dropped afterwards, and has a
 * spare name in between if its own is wanted.
 */
final class TypeScript {
  private final Schema before;
  private final Schema after;
  private final List<MergeResult.Change> script;

  /** Each type by its id, as it is while the columns are converted. */
  private final Map<Long, EnumType> during = new TreeMap<>();

  TypeScript(Schema before, SchemaChange change, List<MergeResult.Change> script) {
    this.before = before;
    this.after = change.applyTo(before);
    this.script = script;
    Stream<EnumType> converted =
        change.tables().stream()
            .flatMap(table ->
                table instanceof TableChange.Altered altered
                    ? altered.rows().values().stream()
                    : Stream.empty())
            .flatMap(EnumVersions::usedBy);
    Stream.concat(before.types().stream(), converted)
        .forEach(type ->
            during.merge(
                type.id(),
                type,
                (known, other) -> other.labels().size() > known.labels().size() ? other : known));
    Set<String> taken = names(after).collect(Collectors.toCollection(HashSet::new));
    during.replaceAll(
        (id, type) -> after.findType(id).orElseGet(() -> type.withName(claim(type.name(), taken))));
    after.types().forEach(type -> during.put(type.id(), type));
  }

  private static Stream<String> names(Schema schema) {
    return Stream.concat(
        schema.types().stream().map(EnumType::name), schema.tables().stream().map(Table::name));
  }

  private static String claim(String wanted, Set<String> taken) {
    String name = wanted;
    for (int n = 1; !taken.add(name); n++) {
      String suffix = n == 1 ? "_old" : "_old" + n;
      name = Names.clip(wanted, Names.MAX_BYTES - suffix.length()) + suffix;
    }
    return name;
  }

  /** Returns what is left for the tables' statements to do. */
  SchemaChange restate(SchemaChange change) {
    return during.isEmpty() ? change : new EnumVersions(during).restate(change);
  }

  /** Finds a type as it is while the columns are converted. */
  Optional<EnumType> find(String name) {
    return during.values().stream().filter(type -> type.name().equals(name)).findFirst();
  }

  Stream<String> names() {
    return Stream.concat(before.types().stream(), during.values().stream()).map(EnumType::name);
  }

  void addRenames(Renames renames) {
    for (EnumType old : before.types()) {
      EnumType type = Objects.requireNonNull(during.get(old.id()));
      renames.add(
          old.name(),
          type.name(),
          (from, to) ->
              add(type, "ALTER TYPE " + Names.quote(from) + " RENAME TO " + Names.quote(to)));
    }
  }

  void createAndAlter() {
    for (EnumType type : during.values()) {
      before
          .findType(type.id())
          .ifPresentOrElse(old -> alter(old, type), () -> add(type, SqlPrinter.createType(type)));
    }
  }

  private void alter(EnumType old, EnumType type) {
    String alter = "ALTER TYPE " + Names.quote(type.name());
    var renames =
        new Renames(Stream.concat(old.labels().stream(), type.labels().stream()).map(Label::text));
    for (Label label : old.labels()) {
      type.findLabel(label.id())
          .ifPresent(kept ->
              renames.add(
                  label.text(),
                  kept.text(),
                  (from, to) ->
                      add(
                          type,
                          alter
                              + " RENAME VALUE "
                              + SqlPrinter.literal(from)
                              + " TO "
                              + SqlPrinter.literal(to))));
    }
    renames.run();
    Predicate<Label> isOld = label -> old.findLabel(label.id()).isPresent();
    for (int index = 0; index < type.labels().size(); index++) {
      Label label = type.labels().get(index);
      if (!isOld.test(label)) {
        String place =
            type.labels().stream()
                .skip(index)
                .filter(isOld)
                .findFirst()
                .map(next -> " BEFORE " + SqlPrinter.literal(next.text()))
                .orElse("");
        add(type, alter + " ADD VALUE " + SqlPrinter.literal(label.text()) + place);
      }
    }
  }

  void drop() {
    during.values().stream()
        .filter(type -> after.findType(type.id()).isEmpty())
        .forEach(type -> add(type, "DROP TYPE " + Names.quote(type.name())));
  }

  private void add(EnumType type, String sql) {
    script.add(new MergeResult.Change("type " + type.name(), sql));
  }
}
