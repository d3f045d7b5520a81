package io.anabranch.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of a log: a header that names the entry before it, then records. A record is the
 * segment's random mark, a checksum, the data's length, the kind, whether it began a write, the
 * term and the data. The mark lets recovery find the records that follow a bad one.
 */
final class Segment {
  static final int RECORD_HEADER_BYTES = 22;
  private static final Logger LOG = LoggerFactory.getLogger(Segment.class);
  private static final int PAGE_BYTES = 4096;
  private static final int HEADER_BYTES = 64;
  private static final int CHECKSUM_AT = 4;
  private static final int LENGTH_AT = 8;
  private static final int KIND_AT = 12;
  private static final int BEGINS_WRITE_AT = 13;
  private static final int TERM_AT = 14;
  private static final List<Entry.Kind> KINDS = List.of(Entry.Kind.values());

  record Header(int mark, Position previous) {}

  final String name;
  final Disk.File file;
  private final Header header;
  private final EntryTerms terms;

  /** Where each record starts, and after them where the next one will. */
  private int[] offsets = {HEADER_BYTES};

  private long fileBytes;
  private boolean damaged;

  private Segment(String name, Disk.File file, Header header) throws IOException {
    this.name = name;
    this.file = file;
    this.header = header;
    terms = new EntryTerms(header.previous());
    fileBytes = file.size();
  }

  static Segment create(String name, Disk.File file, Position previous, RandomGenerator random)
      throws IOException {
    var header = new Header(random.nextInt() | 1, previous);
    file.write(0, Frames.write(Header.class, header, HEADER_BYTES));
    file.sync();
    return new Segment(name, file, header);
  }

  /**
   * Reads a segment up to its first bad record. Returns null if its header is bad, or the disk
   * cannot read it.
   */
  static @Nullable Segment recover(String name, Disk.File file) throws IOException {
    ByteBuffer content;
    try {
      content = file.read(0, Math.toIntExact(file.size()));
    } catch (IOException e) {
      LOG.warn("Could not read {}: {}", name, e.toString());
      return null;
    }
    Header header = Frames.read(Header.class, content);
    if (header == null) {
      return null;
    }
    var segment = new Segment(name, file, header);
    int lastWriteAt = HEADER_BYTES;
    for (int at = HEADER_BYTES; segment.isRecord(content, at); at = segment.usedBytes()) {
      lastWriteAt = content.get(at + BEGINS_WRITE_AT) == 1 ? at : lastWriteAt;
      segment.track(parse(content, at));
    }
    // The last write is readable but may not be durable. A sync alone would not make it so: once a
    // sync has failed, Linux counts the pages as written and keeps them in its cache.
    file.write(lastWriteAt, content.slice(lastWriteAt, segment.usedBytes() - lastWriteAt));
    file.sync();
    // A write starts only when the one before is synced, so a crash cannot have torn a record that
    // a later write follows.
    for (int at = segment.usedBytes(); at < content.limit() && !segment.damaged; at++) {
      segment.damaged = segment.isRecord(content, at) && content.get(at + BEGINS_WRITE_AT) == 1;
    }
    return segment;
  }

  private boolean isRecord(ByteBuffer content, int at) {
    int room = content.limit() - at - RECORD_HEADER_BYTES;
    if (room < 0 || content.getInt(at) != header.mark()) {
      return false;
    }
    int length = content.getInt(at + LENGTH_AT);
    return length >= 0
        && length <= room
        && content.getInt(at + CHECKSUM_AT)
            == Frames.checksum(content, at + LENGTH_AT, at + RECORD_HEADER_BYTES + length);
  }

  private static Entry parse(ByteBuffer content, int at) {
    return new Entry(
        content.getLong(at + TERM_AT),
        KINDS.get(content.get(at + KIND_AT)),
        Frames.copy(content, at + RECORD_HEADER_BYTES, content.getInt(at + LENGTH_AT)));
  }

  private void track(Entry entry) {
    int count = slot(terms.lastIndex() + 1);
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[count + 1] = offsets[count] + entry.bytes();
    fileBytes = Math.max(fileBytes, offsets[count + 1]);
    terms.append(entry.term());
  }

  private int slot(long index) {
    return (int) (index - previous().index() - 1);
  }

  /** Writes and syncs. After a failure the same entries may be appended again. */
  void append(List<Entry> entries) throws IOException {
    int bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.bytes();
    }
    var buffer = ByteBuffer.allocate(bytes + padding(usedBytes(), usedBytes() + bytes));
    for (Entry entry : entries) {
      int at = buffer.position();
      buffer
          .putInt(header.mark())
          .putInt(0)
          .putInt(entry.data().length())
          .put((byte) entry.kind().ordinal())
          .put((byte) (at == 0 ? 1 : 0))
          .putLong(entry.term())
          .put(entry.data().array());
      buffer.putInt(at + CHECKSUM_AT, Frames.checksum(buffer, at + LENGTH_AT, buffer.position()));
    }
    file.write(usedBytes(), buffer.rewind());
    file.sync();
    entries.forEach(this::track);
  }

  /**
   * Returns the zeros that fill a page which this write is the first to touch. Given part of a page
   * that has left its cache, the kernel would read the rest from the disk while the commit waits.
   */
  private int padding(int from, int to) {
    long pageEnd = Math.ceilDiv(to, PAGE_BYTES) * (long) PAGE_BYTES;
    return pageEnd - PAGE_BYTES >= from && pageEnd <= fileBytes ? (int) (pageEnd - to) : 0;
  }

  /** Overwrites the records that follow an index, and syncs. */
  void eraseAfter(long index) throws IOException {
    int from = offsets[slot(index + 1)];
    if (from < usedBytes()) {
      file.write(from, ByteBuffer.allocate(usedBytes() - from));
      file.sync();
    }
  }

  /** Reads entries from an index on. Returns none if the first is damaged. */
  List<Entry> read(long from, int maxBytes) throws IOException {
    int start = offsets[slot(from)];
    long through = from;
    while (through < terms.lastIndex() && offsets[slot(through + 2)] - start <= maxBytes) {
      through++;
    }
    ByteBuffer content = file.read(start, offsets[slot(through + 1)] - start);
    var entries = new ArrayList<Entry>();
    for (int at = 0; isRecord(content, at); at += entries.getLast().bytes()) {
      entries.add(parse(content, at));
    }
    return entries;
  }

  Position previous() {
    return header.previous();
  }

  EntryTerms terms() {
    return terms;
  }

  int usedBytes() {
    return offsets[slot(terms.lastIndex() + 1)];
  }

  long fileBytes() {
    return fileBytes;
  }

  /** Returns whether recovery stopped at a record that had been synced. */
  boolean damaged() {
    return damaged;
  }
}
