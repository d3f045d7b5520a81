package io.anabranch.store.sst;

import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * RocksDB's list of a database's tables. Its Java interface can neither import a choice of files,
 * nor give their identities, so we read and write the list ourselves.
 */
final class Manifest {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int WHOLE = 1;
  private static final int FIRST_PART = 2;
  private static final int MIDDLE_PART = 3;
  private static final int LAST_PART = 4;

  private static final int COMPARATOR = 1;
  private static final int LOG_NUMBER = 2;
  private static final int NEXT_FILE = 3;
  private static final int LAST_SEQUENCE = 4;
  private static final int DELETED_FILE = 6;
  private static final int PREVIOUS_LOG = 9;
  private static final int OLDEST_LOG = 10;
  private static final int NEW_FILE = 103;
  private static final int FAMILY = 200;
  private static final int FAMILY_ADDED = 201;
  private static final int FAMILY_DROPPED = 202;
  private static final int HIGHEST_FAMILY = 203;
  private static final int ATOMIC_GROUP = 300;
  private static final int MAY_BE_IGNORED = 1 << 13;

  private static final int END_OF_FILE_FIELDS = 1;
  private static final int EPOCH_FIELD = 13;

  static final String FIRST_FAMILY = "default";

  private static final Comparator<Table> OLDEST_FIRST =
      Comparator.comparingInt((Table table) -> -table.level())
          .thenComparingLong(Table::epoch)
          .thenComparing(Table::name);

  /** Numbers below it are left for the manifest. */
  private static final int FIRST_FILE = 10;

  /**
   * One table.
   *
   * @param epoch rises towards the newer files of the top level
   * @param description its size, bounds and identity, as RocksDB encoded them
   */
  record Table(
      String name,
      int level,
      long epoch,
      long bytes,
      Bytes first,
      Bytes last,
      long firstSequence,
      long lastSequence,
      Bytes description) {}

  /** A table of a new database. */
  record Placed(String family, Table table) {}

  private Manifest() {}

  /** Returns a database's tables by name. It fails on anything that it does not know. */
  static Map<String, Table> read(Path database) throws IOException {
    Path file = database.resolve(Files.readString(database.resolve("CURRENT")).strip());
    Map<String, Table> tables = new HashMap<>();
    try {
      for (byte[] edit : records(Files.readAllBytes(file))) {
        apply(edit, tables);
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IOException(file + " is unreadable", e);
    }
    return tables;
  }

  /** Returns some of a database's tables, which must be of one family. */
  static List<Table> oldestFirst(Map<String, Table> all, Set<String> names) throws IOException {
    if (!all.keySet().containsAll(names)) {
      throw new IOException("a manifest lacks some of " + names);
    }
    return names.stream().map(all::get).sorted(OLDEST_FIRST).toList();
  }

  private static List<byte[]> records(byte[] log) throws IOException {
    ByteBuffer in = ByteBuffer.wrap(log).order(ByteOrder.LITTLE_ENDIAN);
    List<byte[]> records = new ArrayList<>();
    var record = new Encoder();
    for (int at = 0; at < log.length; at += padding(at)) {
      int length = Short.toUnsignedInt(in.getShort(at + Integer.BYTES));
      int kind = log[at + HEADER_BYTES - 1];
      if (in.getInt(at) != checksum(kind, log, at + HEADER_BYTES, length)) {
        throw new IOException("a manifest's record is damaged");
      }
      record.bytes(log, at + HEADER_BYTES, length);
      if (kind == WHOLE || kind == LAST_PART) {
        records.add(record.copy());
        record.length(0);
      }
      at += HEADER_BYTES + length;
    }
    return records;
  }

  private static void apply(byte[] edit, Map<String, Table> tables) throws IOException {
    Decoder in = new Decoder().at(edit, 0);
    while (in.position() < edit.length) {
      int tag = (int) in.varint();
      switch (tag) {
        case NEW_FILE -> {
          Table table = table(in);
          tables.put(table.name(), table);
        }
        case DELETED_FILE -> {
          in.varint();
          tables.remove(name(in.varint()));
        }
        case LOG_NUMBER,
            NEXT_FILE,
            LAST_SEQUENCE,
            PREVIOUS_LOG,
            OLDEST_LOG,
            FAMILY,
            HIGHEST_FAMILY,
            ATOMIC_GROUP ->
            in.varint();
        case COMPARATOR, FAMILY_ADDED -> text(in);
        case FAMILY_DROPPED -> {}
        default -> {
          if ((tag & MAY_BE_IGNORED) == 0) {
            throw new IOException("a manifest has the unknown tag " + tag);
          }
          text(in);
        }
      }
    }
  }

  private static Table table(Decoder in) {
    int level = (int) in.varint();
    String name = name(in.varint());
    int from = in.position();
    long bytes = in.varint();
    Bytes first = userKey(text(in));
    Bytes last = userKey(text(in));
    long firstSequence = in.varint();
    long lastSequence = in.varint();
    long epoch = 0;
    for (long field = in.varint(); field != END_OF_FILE_FIELDS; field = in.varint()) {
      byte[] value = text(in);
      epoch = field == EPOCH_FIELD ? new Decoder().at(value, 0).varint() : epoch;
    }
    Bytes description = Bytes.wrap(Arrays.copyOfRange(in.array(), from, in.position() - 1));
    return new Table(
        name, level, epoch, bytes, first, last, firstSequence, lastSequence, description);
  }

  private static byte[] text(Decoder in) {
    int from = in.skip((int) in.varint());
    return Arrays.copyOfRange(in.array(), from, in.position());
  }

  private static Bytes userKey(byte[] stored) {
    return Bytes.wrap(Arrays.copyOfRange(stored, 0, stored.length - Long.BYTES));
  }

  /** Describes what a cut has left of a table. */
  static Table cut(Table whole, TableCut.Rest rest) {
    var description = new Encoder().varint(rest.bytes());
    text(description, bound(rest.first(), whole));
    text(description, bound(rest.last(), whole));
    description.varint(whole.firstSequence()).varint(whole.lastSequence());
    return new Table(
        whole.name(),
        whole.level(),
        whole.epoch(),
        rest.bytes(),
        userKey(rest.first().array()),
        userKey(rest.last().array()),
        whole.firstSequence(),
        whole.lastSequence(),
        Bytes.wrap(description.copy()));
  }

  /** The entries of an ingested file say zero, and have the number that the file was given. */
  private static byte[] bound(Bytes stored, Table of) {
    byte[] key = stored.array().clone();
    int at = key.length - Format.TAG_BYTES;
    long tag = (long) Format.LONG.get(key, at);
    Format.LONG.set(key, at, Math.max(tag, (of.firstSequence() << Byte.SIZE) | (tag & 0xff)));
    return key;
  }

  /** Returns the name under which {@link #create} expects the table at some place in its list. */
  static String nameAt(int place) {
    return name(FIRST_FILE + (long) place);
  }

  private static String name(long number) {
    return "%06d.sst".formatted(number);
  }

  /** Durably lists a new database's families and tables. Each family's oldest table comes first. */
  static void create(Path database, List<String> families, List<Placed> tables) throws IOException {
    var log = new Encoder();
    for (String family : families) {
      var edit = new Encoder().varint(COMPARATOR);
      text(edit, "leveldb.BytewiseComparator".getBytes(StandardCharsets.UTF_8));
      edit.varint(LOG_NUMBER).varint(0).varint(FAMILY).varint(families.indexOf(family));
      if (!family.equals(FIRST_FAMILY)) {
        text(edit.varint(FAMILY_ADDED), family.getBytes(StandardCharsets.UTF_8));
      }
      append(log, edit.copy());
    }
    long number = FIRST_FILE;
    for (Placed each : tables) {
      var edit = new Encoder().varint(FAMILY).varint(families.indexOf(each.family()));
      edit.varint(NEW_FILE).varint(each.table().level()).varint(number);
      // A field that comes twice has its later value.
      edit.bytes(each.table().description().array()).varint(EPOCH_FIELD);
      text(edit, new Encoder().varint(number++).copy());
      append(log, edit.varint(END_OF_FILE_FIELDS).copy());
    }
    var end = new Encoder().varint(NEXT_FILE).varint(number);
    end.varint(HIGHEST_FAMILY).varint(families.size() - 1L).varint(LAST_SEQUENCE);
    end.varint(tables.stream().mapToLong(each -> each.table().lastSequence()).max().orElse(0));
    append(log, end.copy());
    DurableFiles.write(database.resolve("MANIFEST-000001"), log.copy());
    DurableFiles.write(
        database.resolve("CURRENT"), "MANIFEST-000001\n".getBytes(StandardCharsets.UTF_8));
  }

  private static void text(Encoder out, byte[] text) {
    out.varint(text.length).bytes(text);
  }

  private static void append(Encoder log, byte[] record) {
    boolean starts = true;
    for (int from = 0; from < record.length; starts = false) {
      log.bytes(new byte[padding(log.length())]);
      int room = BLOCK_BYTES - log.length() % BLOCK_BYTES - HEADER_BYTES;
      int length = Math.min(room, record.length - from);
      boolean ends = from + length == record.length;
      int kind = starts ? (ends ? WHOLE : FIRST_PART) : (ends ? LAST_PART : MIDDLE_PART);
      log.fixed32(checksum(kind, record, from, length)).fixed8(length).fixed8(length >> 8);
      log.fixed8(kind).bytes(record, from, length);
      from += length;
    }
  }

  /** No header spans two blocks. */
  private static int padding(int at) {
    int left = BLOCK_BYTES - at % BLOCK_BYTES;
    return left < HEADER_BYTES ? left : 0;
  }

  private static int checksum(int kind, byte[] bytes, int from, int length) {
    var crc = new CRC32C();
    crc.update(kind);
    crc.update(bytes, from, length);
    return Format.masked(crc);
  }
}
