package io.anabranch.importer;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message of PostgreSQL's {@code pgoutput}, in version 1 of its protocol. */
sealed interface PgOutput {
  /** Stands for a large value that an update left as it was. No text of PostgreSQL has a NUL. */
  String UNCHANGED = "\0";

  long MILLIS_TO_2000 = 946_684_800_000L;

  /** Starts a transaction whose commit record begins at a position. */
  record Begin(long commitAt) implements PgOutput {}

  /** Ends it. */
  record Commit(long end, long epochMillis) implements PgOutput {}

  /** Says how a table's next rows look, and which of their columns identify them. */
  record Relation(long oid, boolean isFullIdentity, List<String> columns, List<String> identity)
      implements PgOutput {}

  /** An insert, an update or a delete. An update that keeps its identity has no old row. */
  record Change(
      long oid,
      boolean isInsert,
      @Nullable List<@Nullable String> before,
      @Nullable List<@Nullable String> after)
      implements PgOutput {}

  /** Empties tables. */
  record Truncate(List<Long> oids) implements PgOutput {}

  /** A type's name or a transaction's origin. */
  record Other() implements PgOutput {}

  static PgOutput read(ByteBuffer in) {
    byte tag = in.get();
    return switch (tag) {
      case 'B' -> new Begin(in.getLong());
      case 'C' -> {
        in.position(in.position() + 1 + Long.BYTES);
        yield new Commit(in.getLong(), in.getLong() / 1000 + MILLIS_TO_2000);
      }
      case 'R' -> relation(in);
      case 'I', 'U', 'D' -> {
        long oid = oid(in);
        boolean hasBefore = in.get(in.position()) != 'N';
        yield new Change(oid, tag == 'I', hasBefore ? row(in) : null, tag == 'D' ? null : row(in));
      }
      case 'T' -> {
        int count = in.getInt();
        in.get();
        List<Long> oids = new ArrayList<>();
        while (oids.size() < count) {
          oids.add(oid(in));
        }
        yield new Truncate(oids);
      }
      case 'Y', 'O' -> new Other();
      default -> throw new IllegalStateException("pgoutput sent the unknown message " + tag);
    };
  }

  private static Relation relation(ByteBuffer in) {
    long oid = oid(in);
    name(in);
    name(in);
    boolean isFull = in.get() == 'f';
    List<String> columns = new ArrayList<>();
    List<String> identity = new ArrayList<>();
    for (int left = in.getShort(); left > 0; left--) {
      boolean identifies = (in.get() & 1) != 0;
      columns.add(name(in));
      if (identifies) {
        identity.add(columns.getLast());
      }
      in.getLong();
    }
    return new Relation(oid, isFull, columns, identity);
  }

  private static List<@Nullable String> row(ByteBuffer in) {
    in.get();
    int count = in.getShort();
    List<@Nullable String> values = new ArrayList<>(count);
    while (values.size() < count) {
      values.add(
          switch (in.get()) {
            case 'n' -> null;
            case 'u' -> UNCHANGED;
            default -> text(in, in.getInt());
          });
    }
    return values;
  }

  private static long oid(ByteBuffer in) {
    return Integer.toUnsignedLong(in.getInt());
  }

  private static String name(ByteBuffer in) {
    int length = 0;
    while (in.get(in.position() + length) != 0) {
      length++;
    }
    String name = text(in, length);
    in.get();
    return name;
  }

  private static String text(ByteBuffer in, int length) {
    var bytes = new byte[length];
    in.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
