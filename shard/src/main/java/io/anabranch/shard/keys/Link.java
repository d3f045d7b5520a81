package io.anabranch.shard.keys;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.ChildPath;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.Violation;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.role.TableReader;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key, compiled. It is for one thread.
 *
 * <p>A <i>value</i> is the key's columns in their order, encoded as in an index. A child and its
 * parent have the same bytes there, whatever the widths of their types.
 */
public final class Link {
  private final Reference reference;
  private final RowCodec childRows;
  private final EntryEncoder ofChild;
  private final EntryEncoder ofParent;
  private final List<Type> types;
  private final boolean hasSpellings;
  private final KeyCodec codec;
  private final IndexId parentKey;
  private final UnaryOperator<Bytes> toParentKey;
  private final ChildPath path;

  public Link(Reference reference) {
    Table parent = reference.parent();
    this.reference = reference;
    this.childRows = new RowCodec(reference.child().layout());
    this.ofChild =
        new EntryEncoder(childRows.layout(), Index.Part.ascending(reference.childColumns()), null);
    this.ofParent =
        new EntryEncoder(parent.layout(), Index.Part.ascending(reference.parentColumns()), null);
    this.types =
        reference.childColumns().stream()
            .map(Column::type)
            .map(type -> type.isInteger() ? Type.BIGINT : type.unlimited())
            .toList();
    this.hasSpellings =
        !types.stream()
            .allMatch(type -> type.isInteger() || type.isText() || type.kind() == Type.Kind.UUID);
    this.codec = KeyCodec.forTypes(types);
    this.parentKey = reference.parentKey();
    this.toParentKey =
        recoder(
            reference.parentColumns(),
            parent
                .findIndex(parentKey)
                .map(Index::parts)
                .orElseGet(() -> Index.Part.ascending(parent.keyColumns())));
    this.path = ChildPath.of(reference.child(), reference.key());
  }

  public Reference reference() {
    return reference;
  }

  public ForeignKey key() {
    return reference.key();
  }

  public TableId child() {
    return reference.child().id();
  }

  public TableId parent() {
    return reference.parent().id();
  }

  /**
   * Returns the value that a child's parent must have, or null if it needs none. Under MATCH FULL
   * that may hold a NULL, as no parent's does.
   */
  public @Nullable Bytes wantedBy(@Nullable Bytes child) {
    if (child == null) {
      return null;
    }
    EntryEncoder.Entry entry = Objects.requireNonNull(ofChild.encode(Bytes.EMPTY, child));
    boolean exempt =
        entry.hasNull()
            && (!key().options().matchFull()
                || codec.decode(entry.bytes()).stream().allMatch(Objects::isNull));
    return exempt ? null : entry.bytes();
  }

  /** Returns the value by which children can reference a parent, or null if none can. */
  public @Nullable Bytes offeredBy(@Nullable Bytes parent) {
    EntryEncoder.Entry entry = parent == null ? null : ofParent.encode(Bytes.EMPTY, parent);
    return entry == null || entry.hasNull() ? null : entry.bytes();
  }

  /** Returns the value that a change makes a child want, or null if it is no such change. */
  public @Nullable Bytes newlyWanted(RowChange change) {
    Bytes value = change.table().equals(child()) ? wantedBy(change.after()) : null;
    return value == null || value.equals(wantedBy(change.before())) ? null : value;
  }

  /** Returns the value that a change takes from a parent, or null if it is no such change. */
  public @Nullable Bytes vacated(RowChange change) {
    Bytes value = change.table().equals(parent()) ? offeredBy(change.before()) : null;
    return value == null || value.equals(offeredBy(change.after())) ? null : value;
  }

  /**
   * Returns the value that an update of a parent writes in another way, as 1.0 for 1.00, or null if
   * it is no such change.
   */
  public @Nullable Bytes respelled(RowChange change) {
    Bytes before = change.before();
    Bytes after = change.after();
    if (!hasSpellings || before == null || after == null || !change.table().equals(parent())) {
      return null;
    }
    Bytes value = offeredBy(before);
    return value != null
            && value.equals(offeredBy(after))
            && !texts(columnsOf(before)).equals(texts(columnsOf(after)))
        ? value
        : null;
  }

  /** Returns the referenced columns of a parent, just as it holds them. */
  public List<@Nullable Object> columnsOf(Bytes parent) {
    Table table = reference.parent();
    var rows = new RowCodec(table.layout());
    return key().referenced().stream()
        .map(column -> rows.get(parent, table.position(column)))
        .toList();
  }

  /** Returns the unique index by which parents are found, or null for their primary key. */
  public @Nullable IndexId parentIndex() {
    return parentKey.equals(reference.parent().primaryKey().id()) ? null : parentKey;
  }

  /** Returns a value as that index or primary key has it. */
  public Bytes inParentKey(Bytes value) {
    return toParentKey.apply(value);
  }

  public boolean hasParent(TableReader parents, Bytes value) {
    if (codec.hasNull(value.array(), 0)) {
      return false;
    }
    if (parentIndex() == null) {
      return parents.get(inParentKey(value)) != null;
    }
    try (RowCursor rows =
        parents.scanIndex(parentKey, KeyCodec.startingWith(inParentKey(value)), false)) {
      return rows.next();
    }
  }

  /** Opens the parents in the order of that index or primary key, from a place in it. */
  RowCursor parentsFrom(TableReader parents, Bytes place) {
    var range = new KeyRange(place, null);
    return parentIndex() == null
        ? parents.scan(range, false)
        : parents.scanIndex(parentKey, range, false);
  }

  /** Names an orphan, given its primary key. */
  public Misfit misfit(Bytes row) {
    Table child = reference.child();
    Violation broken = Violation.byChild(child, key());
    return new Misfit(child.name(), Misfit.keyOf(child, row), broken.state(), broken.message());
  }

  public ChildPath path() {
    return path;
  }

  /** Returns the way that is left while a branch may still be building the child's indexes. */
  public ChildPath pathWithoutIndexes() {
    return ChildPath.byPrimaryKey(reference.child(), key());
  }

  /** Returns the part of a path that holds all the children of a value, and perhaps other rows. */
  public KeyRange range(ChildPath along, Bytes value) {
    return KeyCodec.startingWith(recoder(reference.childColumns(), along.parts()).apply(value));
  }

  /** Returns the keys of a value's children, unless finding them takes more than so many rows. */
  public Optional<List<Bytes>> children(
      TableReader table, ChildPath along, Bytes value, int mostRows) {
    List<Bytes> found = new ArrayList<>();
    IndexId index = along.index();
    KeyRange range = range(along, value);
    try (RowCursor rows =
        index == null ? table.scan(range, false) : table.scanIndex(index, range, false)) {
      for (int read = 0; rows.next(); read++) {
        if (read == mostRows) {
          return Optional.empty();
        }
        if (value.equals(wantedBy(rows.value()))) {
          found.add(childRows.key(rows.value()));
        }
      }
    }
    return Optional.of(found);
  }

  public SqlException noParent(Bytes value) {
    return Violation.byChild(reference.child(), key())
        .error(
            codec.hasNull(value.array(), 0)
                ? "MATCH FULL does not allow mixing of null and nonnull key values."
                : "%s is not present in table \"%s\"."
                    .formatted(
                        describe(reference.childColumns(), value), reference.parent().name()));
  }

  public SqlException stillReferenced(Bytes value) {
    return Violation.byParent(reference)
        .error(
            "%s is still referenced from table \"%s\"."
                .formatted(describe(reference.parentColumns(), value), reference.child().name()));
  }

  private String describe(List<Column> columns, Bytes value) {
    return "Key (%s)=(%s)"
        .formatted(
            columns.stream().map(Column::name).collect(Collectors.joining(", ")),
            texts(codec.decode(value)).stream()
                .map(Texts::abridge)
                .collect(Collectors.joining(", ")));
  }

  private List<String> texts(List<@Nullable Object> parts) {
    return Streams.zip(
            types.stream(),
            parts.stream(),
            (type, part) -> TextFormat.format(type, part, ZoneOffset.UTC))
        .toList();
  }

  /** Returns what turns a value into the start of an index whose parts are among these columns. */
  private UnaryOperator<Bytes> recoder(List<Column> columns, List<Index.Part> target) {
    List<Expr> source = Lists.transform(columns, Column::reference);
    if (source.equals(Lists.transform(target, Index.Part::value))
        && target.stream().noneMatch(Index.Part::descending)) {
      return UnaryOperator.identity();
    }
    List<Integer> places = target.stream().map(part -> source.indexOf(part.value())).toList();
    KeyCodec targetCodec = KeyCodec.forIndex(target);
    return value -> targetCodec.encode(places.stream().map(codec.decode(value)::get).toList());
  }
}
