package io.anabranch.branching.log;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.shard.role.Origin;
import io.anabranch.store.Batch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the change log, as stored and sent. Its header is read without decoding the event:
 * format, whether it is a commit, position, the previous entry's checksum, the time, and the {@link
 * Origin}. The event follows, and then a checksum of all of it. Releases before 0.4.0 wrote a
 * format with no origin.
 */
public final class LogEntry {
  private static final byte FORMAT_WITHOUT_ORIGIN = 1;
  private static final byte FORMAT = 2;
  private static final int COMMIT_AT = 1;
  private static final int POSITION_AT = 2;
  private static final int PREVIOUS_AT = POSITION_AT + Long.BYTES;
  private static final int TIME_AT = PREVIOUS_AT + Long.BYTES;

  /** The origin comes after one byte that gives its length. */
  private static final int ORIGIN_AT = TIME_AT + Long.BYTES;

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

  /**
   * Returns the entry that follows a tail. One with no origin replays an earlier release's command,
   * and must have the very bytes that other replicas and the mirror may already hold.
   */
  public static LogEntry after(
      LogTail tail, long epochMillis, @Nullable Origin origin, LogEvent event) {
    List<Bytes> body =
        origin == null ? Wire.encodeWithoutAppendix(LogEvent.class, event) : encode(event);
    return after(tail, epochMillis, origin, event instanceof LogEvent.Commit, body);
  }

  public static List<Bytes> encode(LogEvent event) {
    return Wire.encodeInPieces(LogEvent.class, event);
  }

  /** Like {@link #after}, for a commit that was {@linkplain #encode encoded} ahead. */
  public static LogEntry commitAfter(
      LogTail tail, long epochMillis, @Nullable Origin origin, List<Bytes> commit) {
    return after(tail, epochMillis, origin, true, commit);
  }

  private static LogEntry after(
      LogTail tail, long epochMillis, @Nullable Origin origin, boolean commit, List<Bytes> body) {
    Bytes from = origin == null ? Bytes.EMPTY : Wire.encode(Origin.class, origin);
    int eventAt = origin == null ? ORIGIN_AT : ORIGIN_AT + 1 + from.length();
    ByteBuffer frame = ByteBuffer.allocate(eventAt + Bytes.totalLength(body) + Long.BYTES);
    frame.put(origin == null ? FORMAT_WITHOUT_ORIGIN : FORMAT).put((byte) (commit ? 1 : 0));
    frame.putLong(tail.position() + 1).putLong(tail.checksum()).putLong(epochMillis);
    if (origin != null) {
      frame.put((byte) from.length()).put(from.array());
    }
    body.forEach(piece -> frame.put(piece.array()));
    LogEntry entry = new LogEntry(Bytes.wrap(frame.array()));
    frame.putLong(entry.computeChecksum());
    return entry;
  }

  /** Returns whether the entry is whole and in a known format. Ask before anything else. */
  public boolean intact() {
    return length >= ORIGIN_AT + Long.BYTES
        && (array[start] == FORMAT || array[start] == FORMAT_WITHOUT_ORIGIN)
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

  /** Returns the origin. An entry that has none lies before every moment, so its stamp is 0. */
  public Origin origin() {
    return array[start] == FORMAT
        ? Wire.decode(Origin.class, array, start + ORIGIN_AT + 1, array[start + ORIGIN_AT])
        : new Origin(0, null);
  }

  public LogEvent event() {
    int eventAt = array[start] == FORMAT ? ORIGIN_AT + 1 + array[start + ORIGIN_AT] : ORIGIN_AT;
    return Wire.decode(LogEvent.class, array, start + eventAt, length - eventAt - Long.BYTES);
  }

  public Bytes bytes() {
    return Bytes.wrap(
        length == array.length ? array : Arrays.copyOfRange(array, start, start + length));
  }

  public void appendTo(Batch batch) {
    batch.appendLog(position(), longAt(TIME_AT), bytes());
  }

  public int length() {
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
