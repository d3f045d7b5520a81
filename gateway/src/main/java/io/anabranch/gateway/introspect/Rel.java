package io.anabranch.gateway.introspect;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import io.anabranch.sql.print.FullNames;
import io.anabranch.sql.print.ViewPrinter;
import io.anabranch.sql.syntax.RelationName;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row of pg_class. */
sealed interface Rel {
  long oid();

  /** Returns its schema, or null for public. */
  @Nullable String namespace();

  String name();

  /** Returns pg_class's letter for it. */
  default String kind() {
    return switch (this) {
      case OfTable _ -> "r";
      case OfIndex _ -> "i";
      case OfSequence _ -> "S";
      case OfView _ -> "v";
    };
  }

  default String schemaName() {
    return Objects.requireNonNullElse(namespace(), "public");
  }

  default boolean isNamed(RelationName given) {
    return name().equals(given.name()) && Objects.equals(namespace(), given.namespace());
  }

  /** Returns its name as a regclass prints. */
  default String printedName() {
    return FullNames.of(namespace(), name());
  }

  /**
   * A table.
   *
   * @param linked whether a foreign key leads to or from it
   */
  record OfTable(Table table, long tablespace, boolean linked, long checks) implements Rel {
    @Override
    public long oid() {
      return Oids.of(table.id());
    }

    @Override
    public @Nullable String namespace() {
      return table.namespace();
    }

    @Override
    public String name() {
      return table.name();
    }
  }

  /** A view, with its columns as those of a table. */
  record OfView(View view, Table shape, ViewPrinter printer) implements Rel {
    @Override
    public long oid() {
      return Oids.ofId(view.id());
    }

    @Override
    public @Nullable String namespace() {
      return view.namespace();
    }

    @Override
    public String name() {
      return view.name();
    }

    /** pg_dump cuts off the last character, which must be the semicolon. */
    String definition() {
      return " " + printer.query(view) + ";";
    }
  }

  /** An index or a primary key. */
  record OfIndex(Catalog.Key key) implements Rel {
    @Override
    public long oid() {
      return key.oid();
    }

    @Override
    public @Nullable String namespace() {
      return key.table().namespace();
    }

    @Override
    public String name() {
      return key.index().name();
    }
  }

  /**
   * A named sequence, or a serial or identity column's counter seen as one.
   *
   * @param counted that column
   */
  record OfSequence(Sequence sequence, @Nullable Column counted) implements Rel {
    @Override
    public long oid() {
      return Oids.ofId(sequence.id());
    }

    @Override
    public @Nullable String namespace() {
      return sequence.namespace();
    }

    @Override
    public String name() {
      return sequence.name();
    }

    Sequence.Range range() {
      return sequence.range();
    }
  }
}
