package io.anabranch.branching.log;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.store.Batch;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One entry of the change log, as stored and sent. Its header is read without decoding the event:
 * format, whether it is a commit, position, the previous entry's checksum, and the time. The event
 * follows, and then a checksum of all of it.
 */
public record LogEntry(Bytes bytes) {
  private static final byte FORMAT = 1;
  private static final int COMMIT_AT = 1;
  private static final int POSITION_AT = 2;
  private static final int PREVIOUS_AT = POSITION_AT + Long.BYTES;
  private static final int TIME_AT = PREVIOUS_AT + Long.BYTES;
  private static final int EVENT_AT = TIME_AT + Long.BYTES;

  /** Returns the entry that follows a tail. */
  public static LogEntry after(LogTail tail, long epochMillis, LogEvent event) {
    byte[] body = Wire.encode(LogEvent.class, event).array();
    ByteBuffer frame = ByteBuffer.allocate(EVENT_AT + body.length + Long.BYTES);
    frame.put(FORMAT).put((byte) (event instanceof LogEvent.Commit ? 1 : 0));
    frame.putLong(tail.position() + 1).putLong(tail.checksum()).putLong(epochMillis).put(body);
    frame.putLong(checksum(frame.array()));
    return new LogEntry(Bytes.wrap(frame.array()));
  }

  /** Returns whether the entry is whole and in a known format. Ask before anything else. */
  public boolean intact() {
    return bytes.length() >= EVENT_AT + Long.BYTES
        && bytes.array()[0] == FORMAT
        && checksum(bytes.array()) == longAt(bytes.length() - Long.BYTES);
  }

  /** Returns false for a gap, a repeat or another history. */
  public boolean follows(LogTail tail) {
    return position() == tail.position() + 1 && longAt(PREVIOUS_AT) == tail.checksum();
  }

  public long position() {
    return longAt(POSITION_AT);
  }

  public boolean isCommit() {
    return bytes.array()[COMMIT_AT] == 1;
  }

  public LogTail tail() {
    return new LogTail(position(), longAt(bytes.length() - Long.BYTES), longAt(TIME_AT));
  }

  public LogEvent event() {
    return Wire.decode(
        LogEvent.class,
        Bytes.wrap(Arrays.copyOfRange(bytes.array(), EVENT_AT, bytes.length() - Long.BYTES)));
  }

  public void appendTo(Batch batch) {
    batch.appendLog(position(), longAt(TIME_AT), bytes);
  }

  private long longAt(int offset) {
    return ByteBuffer.wrap(bytes.array()).getLong(offset);
  }

  private static long checksum(byte[] frame) {
    return Hashing.farmHashFingerprint64().hashBytes(frame, 0, frame.length - Long.BYTES).asLong();
  }
}
