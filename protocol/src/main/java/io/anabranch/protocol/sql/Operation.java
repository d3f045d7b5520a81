package io.anabranch.protocol.sql;

import io.anabranch.base.WireTag;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of a statement that one shard runs, and that is the same for every execution. */
public sealed interface Operation {
  /** Returns the types of the values in each row of the result. */
  List<Type> resultTypes();

  /** Returns the table that it reads or writes, if any. */
  @Nullable TableId table();

  /** Returns whether it takes locks, and so needs a transaction on the shard. */
  default boolean locks() {
    return true;
  }

  /** Returns whether it locks the rows that it finds, as an update, a delete or FOR UPDATE does. */
  default boolean findsAndLocks() {
    return locks() && table() != null && !(this instanceof Insert);
  }

  /**
   * The rows of a table that pass the filter, among the keys or ranges of the {@link Arguments}.
   *
   * @param index the index that the ranges belong to, or null for the primary key
   */
  record Source(TableId table, @Nullable IndexId index, boolean reverse, @Nullable Expr filter) {}

  /** Whether a select locks its rows, and what it does about a row that is locked already. */
  enum Locking {
    @WireTag(0x423bbe)
    NONE,
    @WireTag(0xef002a)
    WAIT,
    @WireTag(0x1cb255)
    NOWAIT,
    @WireTag(0x7a4b32)
    SKIP_LOCKED
  }

  /** A column's new value, of the column's type, computed from the old row. */
  record Assignment(ColumnId column, Expr value) {}

  /**
   * What an insert does about a row that is in its way. Its expressions see that row's columns, and
   * the proposed row's as parameters that follow the plan's own.
   *
   * @param arbiters unique indexes or the primary key; empty for all of them
   * @param assignments empty to do nothing
   */
  record OnConflict(
      List<IndexId> arbiters, List<Assignment> assignments, @Nullable Expr condition) {}

  /** Reads rows, sorted by {@code order} or else as they are scanned. */
  @WireTag(0xe56789)
  record Select(
      Source source, List<Expr> output, List<Index.Part> order, Locking locking, LockMode mode)
      implements Operation {
    /** Makes a plain read, or one FOR UPDATE. */
    public Select(Source source, List<Expr> output, List<Index.Part> order, Locking locking) {
      this(source, output, order, locking, LockMode.UPDATE);
    }

    @Override
    public List<Type> resultTypes() {
      return typesOf(output);
    }

    @Override
    public TableId table() {
      return source.table();
    }

    @Override
    public boolean locks() {
      return locking != Locking.NONE;
    }
  }

  /**
   * Aggregates in part. A result row is a group's values, then the state of each aggregate. A group
   * may appear more than once.
   */
  @WireTag(0xf0471f)
  record Summarize(Source source, List<Expr> groups, List<Aggregate> aggregates)
      implements Operation {
    @Override
    public List<Type> resultTypes() {
      return Stream.concat(
              groups.stream().map(Expr::type),
              aggregates.stream().map(aggregate -> Type.of(Type.Kind.BYTEA)))
          .toList();
    }

    @Override
    public TableId table() {
      return source.table();
    }

    @Override
    public boolean locks() {
      return false;
    }
  }

  /**
   * Makes several small reads at one instant, of which a later one may take its keys from the rows
   * of an earlier one. A result row is a link's place, the parameters of one run of it, and that
   * run's rows. There is no row at all if the shard declines: the reads are too large, or one
   * fails.
   */
  @WireTag(0x58c2d7)
  record Linked(TableId table, List<Link> links) implements Operation {
    private static final List<Type> RESULT = List.of(Type.INTEGER, Type.BYTEA, Type.BYTEA.array());

    @Override
    public List<Type> resultTypes() {
      return RESULT;
    }

    @Override
    public boolean locks() {
      return false;
    }
  }

  /** Inserts the rows of the {@link Arguments}, after computing their generated columns. */
  @WireTag(0xee81fa)
  record Insert(
      TableId table, @Nullable OnConflict onConflict, List<Expr> returning, @Nullable Boolean moved)
      implements Operation {
    public Insert(TableId table, @Nullable OnConflict onConflict, List<Expr> returning) {
      this(table, onConflict, returning, null);
    }

    /** Inserts the rows that an {@link Update} handed back, and says that they are not new. */
    public static Insert ofMoved(TableId table) {
      return new Insert(table, null, List.of(), true);
    }

    @Override
    public List<Type> resultTypes() {
      return typesOf(returning);
    }
  }

  /** Changes rows. One whose shard key now lives elsewhere is deleted, and handed back as moved. */
  @WireTag(0xb5d69a)
  record Update(Source source, List<Assignment> assignments, List<Expr> returning)
      implements Operation {
    @Override
    public List<Type> resultTypes() {
      return typesOf(returning);
    }

    @Override
    public TableId table() {
      return source.table();
    }
  }

  /**
   * Deletes rows.
   *
   * @param emptied null unless it is part of a TRUNCATE: then the child tables that this has passed
   */
  @WireTag(0x0ae0ec)
  record Delete(Source source, List<Expr> returning, @Nullable List<TableId> emptied)
      implements Operation {
    public Delete(Source source, List<Expr> returning) {
      this(source, returning, null);
    }

    @Override
    public List<Type> resultTypes() {
      return typesOf(returning);
    }

    @Override
    public TableId table() {
      return source.table();
    }
  }

  /** Does what foreign keys have left to do, as far as that is not deferred. */
  @WireTag(0x5d17e4)
  record CheckKeys() implements Operation {
    @Override
    public List<Type> resultTypes() {
      return List.of();
    }

    @Override
    public @Nullable TableId table() {
      return null;
    }
  }

  /** Locks keys that belong to no table until the transaction ends, and counts those it got. */
  @WireTag(0x6a9306)
  record Advisory(boolean waits, Purpose purpose) implements Operation {
    /** One connection may hold a key for its session and for its transaction at once. */
    public enum Purpose {
      @WireTag(1)
      TRANSACTION,
      /** The transaction stands for the session, and does nothing else. */
      @WireTag(2)
      SESSION,
      /** Like TRANSACTION, but it takes only keys that its session still holds. */
      @WireTag(3)
      COMMIT
    }

    @Override
    public List<Type> resultTypes() {
      return List.of();
    }

    @Override
    public @Nullable TableId table() {
      return null;
    }
  }

  private static List<Type> typesOf(List<Expr> expressions) {
    return expressions.stream().map(Expr::type).toList();
  }
}
