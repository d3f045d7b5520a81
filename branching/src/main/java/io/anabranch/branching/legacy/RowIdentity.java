package io.anabranch.branching.legacy;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.OneToOne;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.type.Type;
import io.anabranch.store.TreeReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Which key names a table's rows among a branch's hidden keys. It is production's key at one
 * version of the schema, and stays that when production changes its key, provided that it is the
 * branch's own too.
 *
 * @param version of production's schema, or null for the branch's anchor
 * @param isOwnKey whether it has the bytes of the branch's own primary key
 * @param fromRow otherwise how a row of the branch gives it, or null if the row lacks the columns
 * @param fromSource how one of production's rows gives it, or null if it is that row's key
 */
public record RowIdentity(
    @Nullable Long version,
    boolean isOwnKey,
    @Nullable RowMapping fromRow,
    @Nullable RowMapping fromSource) {
  private static final long ANCHOR = -1;

  /** What a source says: a row's identity, and the version of that. */
  record Name(@Nullable Long version, Bytes key) {
    static Optional<Name> in(@Nullable Bytes source) {
      if (source == null || source.length() <= RowChange.FOUND.length()) {
        return Optional.empty();
      }
      byte[] name = Arrays.copyOfRange(source.array(), RowChange.FOUND.length(), source.length());
      long tag = ByteBuffer.wrap(name).getLong();
      Bytes key = Bytes.wrap(Arrays.copyOfRange(name, Long.BYTES, name.length));
      return Optional.of(new Name(tag == ANCHOR ? null : tag, key));
    }
  }

  /** Both sides have the key that production had at the anchor. */
  static final RowIdentity SHARED_KEY = new RowIdentity(null, true, null, null);

  /** The key of whatever production rows the branch reads. */
  static final RowIdentity SOURCE_KEY = new RowIdentity(null, false, null, null);

  /**
   * Returns whether each key of the branch's has an identity of its own. The texts '2.5' and '2.50'
   * do not, where production has them as numbers, and nor do the keys that the branch has made
   * wider.
   */
  boolean followsFromOwnKey() {
    return fromRow != null
        && OneToOne.keepsKeysApart(fromRow)
        && fromRow.values().stream()
            .allMatch(value -> value instanceof Expr.ColumnRef || !hasEqualForms(value.type()));
  }

  /** Returns the identity in a source, unless the keys have moved since the statement ran. */
  Optional<Bytes> namedBy(@Nullable Bytes source) {
    return Name.in(source).filter(name -> Objects.equals(name.version(), version)).map(Name::key);
  }

  static boolean hasEqualForms(Type type) {
    return switch (type.kind()) {
      case NUMERIC, CHAR -> type.length() < 0;
      case REAL, DOUBLE, INTERVAL, JSONB, ARRAY -> true;
      default -> false;
    };
  }

  /** Returns a function from an own row's key and values to its identity, if its key tells that. */
  BiFunction<Bytes, Bytes, Optional<Bytes>> ofOwnRow() {
    if (isOwnKey) {
      return (key, _) -> Optional.of(key);
    }
    Function<Bytes, Optional<Bytes>> keys =
        fromRow != null && followsFromOwnKey() ? keysBy(fromRow) : _ -> Optional.empty();
    return (_, row) -> keys.apply(row);
  }

  /** Returns a function from the key of one of production's rows to its identity, if it has one. */
  Function<Bytes, Optional<Bytes>> ofSource(BaseTable base, Trees trees) {
    if (fromSource == null) {
      return Optional::of;
    }
    Function<Bytes, Optional<Bytes>> keys = keysBy(fromSource);
    TreeReader rows = trees.open(base.sourceRows());
    return key -> Optional.ofNullable(rows.get(key)).flatMap(keys);
  }

  /** Returns a function from a row to its key under a mapping, if the row has one there. */
  static Function<Bytes, Optional<Bytes>> keysBy(RowMapping mapping) {
    Translator translator = new Translator(mapping);
    return row -> translate(translator, row).map(Translator.Translated::key);
  }

  static Optional<Translator.Translated> translate(Translator translator, Bytes row) {
    try {
      return Optional.of(translator.translate(row));
    } catch (SqlException _) {
      return Optional.empty();
    }
  }
}
