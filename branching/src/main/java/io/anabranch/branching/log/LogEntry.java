package io.anabranch.branching.log;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.store.Batch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * One entry of the change log, as stored and sent. Its header is read without decoding the event:
 * format, whether it is a commit, position, the previous entry's checksum, and the time. The event
 * follows, and then a checksum of all of it.
 */
public final class LogEntry {
  private static final byte FORMAT = 1;
  private static final int COMMIT_AT = 1;
  private static final int POSITION_AT = 2;
  private static final int PREVIOUS_AT = POSITION_AT + Long.BYTES;
  private static final int TIME_AT = PREVIOUS_AT + Long.BYTES;
  private static final int EVENT_AT = TIME_AT + Long.BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] array;
  private final int start;
  private final int length;

  public LogEntry(Bytes bytes) {
    this(bytes.array(), 0, bytes.length());
  }

  LogEntry(byte[] array, int start, int length) {
    this.array = array;
    this.start = start;
    this.length = length;
  }

  /** Returns the entry that follows a tail. */
  public static LogEntry after(LogTail tail, long epochMillis, LogEvent event) {
    return after(tail, epochMillis, event instanceof LogEvent.Commit, encode(event));
  }

  public static List<Bytes> encode(LogEvent event) {
    return Wire.encodeInPieces(LogEvent.class, event);
  }

  /** Like {@link #after}, for a commit that was {@linkplain #encode encoded} ahead. */
  public static LogEntry commitAfter(LogTail tail, long epochMillis, List<Bytes> commit) {
    return after(tail, epochMillis, true, commit);
  }

  private static LogEntry after(LogTail tail, long epochMillis, boolean commit, List<Bytes> body) {
    ByteBuffer frame = ByteBuffer.allocate(EVENT_AT + Bytes.totalLength(body) + Long.BYTES);
    frame.put(FORMAT).put((byte) (commit ? 1 : 0));
    frame.putLong(tail.position() + 1).putLong(tail.checksum()).putLong(epochMillis);
    body.forEach(piece -> frame.put(piece.array()));
    LogEntry entry = new LogEntry(Bytes.wrap(frame.array()));
    frame.putLong(entry.computeChecksum());
    return entry;
  }

  /** Returns whether the entry is whole and in a known format. Ask before anything else. */
  public boolean intact() {
    return length >= EVENT_AT + Long.BYTES
        && array[start] == FORMAT
        && computeChecksum() == longAt(length - Long.BYTES);
  }

  /** Returns false for a gap, a repeat or another history. */
  public boolean follows(LogTail tail) {
    return position() == tail.position() + 1 && previousChecksum() == tail.checksum();
  }

  public long previousChecksum() {
    return longAt(PREVIOUS_AT);
  }

  public long position() {
    return longAt(POSITION_AT);
  }

  public boolean isCommit() {
    return array[start + COMMIT_AT] == 1;
  }

  public LogTail tail() {
    return new LogTail(position(), longAt(length - Long.BYTES), longAt(TIME_AT));
  }

  public LogEvent event() {
    return Wire.decode(LogEvent.class, array, start + EVENT_AT, length - EVENT_AT - Long.BYTES);
  }

  public Bytes bytes() {
    return Bytes.wrap(
        length == array.length ? array : Arrays.copyOfRange(array, start, start + length));
  }

  public void appendTo(Batch batch) {
    batch.appendLog(position(), longAt(TIME_AT), bytes());
  }

  int length() {
    return length;
  }

  void copyTo(ByteBuffer target) {
    target.put(array, start, length);
  }

  private long longAt(int offset) {
    return (long) LONGS.get(array, start + offset);
  }

  private long computeChecksum() {
    return Hashing.farmHashFingerprint64().hashBytes(array, start, length - Long.BYTES).asLong();
  }
}
