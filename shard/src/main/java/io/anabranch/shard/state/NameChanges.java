package io.anabranch.shard.state;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MapMaker;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.state.FormerNames.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that tables and columns lose and gain in a schema change, as clients see it. */
public final class NameChanges {
  /** Weak keys are compared by identity, and go when the change does. */
  private static final Map<SchemaChange, NameChanges> KNOWN = new MapMaker().weakKeys().makeMap();

  private record Spelling(String text, @Nullable TableId table) {}

  private record Gain(long owner, TableId table) {}

  private final List<Name> lost = new ArrayList<>();
  private final ListMultimap<Spelling, Gain> gains = ArrayListMultimap.create();
  private final Set<TableId> gainers = new HashSet<>();

  private NameChanges(SchemaChange change) {
    for (TableChange table : StoredChanges.visible(change).tables()) {
      Set<Name> had = new HashSet<>(namesBefore(table).toList());
      Set<Name> kept = new HashSet<>(namesAfter(table).toList());
      namesBefore(table)
          .filter(name -> !kept.contains(name))
          // The name of a table that is gone stands for those of its columns.
          .filter(name -> name.table() == null || table instanceof TableChange.Altered)
          .forEach(lost::add);
      kept.removeAll(had);
      for (Name name : kept) {
        gains.put(new Spelling(name.text(), name.table()), new Gain(name.owner(), table.id()));
        gainers.add(table.id());
      }
    }
  }

  /** Remembers its answer, so that another thread can work it out before the swap needs it. */
  public static NameChanges in(SchemaChange change) {
    return KNOWN.computeIfAbsent(change, NameChanges::new);
  }

  List<Name> lost() {
    return lost;
  }

  /** Returns the tables that gain any name. */
  Set<TableId> gainers() {
    return gainers;
  }

  /** Returns the tables in which another owner gains a name. */
  Stream<TableId> takersOf(Name name) {
    return gains.get(new Spelling(name.text(), name.table())).stream()
        .filter(gain -> gain.owner() != name.owner())
        .map(Gain::table);
  }

  private static Stream<Name> namesBefore(TableChange change) {
    return switch (change) {
      case TableChange.Created _ -> Stream.empty();
      case TableChange.Dropped(Table before) -> namesOf(before);
      case TableChange.Altered altered -> namesOf(altered.before());
    };
  }

  private static Stream<Name> namesAfter(TableChange change) {
    return switch (change) {
      case TableChange.Created(Table after) -> namesOf(after);
      case TableChange.Dropped _ -> Stream.empty();
      case TableChange.Altered altered -> namesOf(altered.after());
    };
  }

  private static Stream<Name> namesOf(Table table) {
    return Stream.concat(
        Stream.of(new Name(table.name(), table.id().value(), null)),
        table.columns().stream().map(column -> nameOf(column, table)));
  }

  private static Name nameOf(Column column, Table table) {
    return new Name(column.name(), column.id().value(), table.id());
  }
}
