package io.anabranch.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.MessageRoom;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MessageReaderTest {
  private static final int LARGE = 1 << 20;

  private final AtomicLong nanos = new AtomicLong();
  private final MessageRoom room = new MessageRoom(2 * LARGE, Duration.ofMillis(50), nanos::get);

  @Test
  void aMessageWithNoRoomIsRefusedAndTheNextIsRead() {
    reader(message('B', LARGE)).next();
    reader(message('B', LARGE)).next();
    MessageReader late = reader(message('B', LARGE), message('E', 4));

    Message refused = late.next();
    assertThat(refused.type()).isEqualTo('B');
    assertThatThrownBy(refused::string)
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.OUT_OF_MEMORY));
    assertThat(late.next().int32()).isZero();
  }

  @Test
  void parametersKeepTheirRoomUntilTheyHaveBeenExecuted() {
    reader(message('B', LARGE)).next();
    MessageReader second =
        reader(message('B', LARGE), message('D', 2), message('E', 5), message('S', 0));
    second.next();
    second.next();
    second.next();
    assertThat(room.open().take(LARGE, 1)).isFalse();
    second.next();
    assertThat(reader(message('B', LARGE)).next().rest().remaining()).isEqualTo(LARGE);
  }

  @Test
  void aClientThatStallsInAMessageIsDisconnectedOnceItsRoomIsNeeded() {
    reader(message('B', LARGE)).next();
    var disconnected = new AtomicBoolean();
    MessageReader stalled =
        stallingAfter(
            Arrays.copyOf(message('B', LARGE), 1000),
            () -> disconnected.set(true),
            () -> {
              assertThat(room.open().take(LARGE, 1)).isFalse();
              assertThat(disconnected).isFalse();
              nanos.addAndGet(Duration.ofSeconds(1).toNanos());
              room.open().take(LARGE, 1);
            });
    assertThatThrownBy(stalled::next).isInstanceOf(UncheckedIOException.class);
    assertThat(disconnected).isTrue();
  }

  @Test
  void aClientThatStallsBeforeItsExecuteOnlyLosesItsRoom() {
    reader(message('B', LARGE)).next();
    var disconnected = new AtomicBoolean();
    var taken = new AtomicBoolean();
    MessageReader stalled =
        stallingAfter(
            message('B', LARGE),
            () -> disconnected.set(true),
            () -> {
              nanos.addAndGet(Duration.ofSeconds(1).toNanos());
              taken.set(room.open().take(LARGE, 1));
            });
    stalled.next();
    assertThatThrownBy(stalled::next).isInstanceOf(UncheckedIOException.class);
    assertThat(taken).isTrue();
    assertThat(disconnected).isFalse();
  }

  @Test
  void aClientThatDoesNotReadItsAnswerIsDisconnectedOnceItsRoomIsNeeded() throws IOException {
    reader(message('B', LARGE)).next();
    var disconnected = new AtomicBoolean();
    MessageReader stalled =
        stallingAfter(message('B', LARGE), () -> disconnected.set(true), () -> {});
    stalled.next();
    var unread =
        new OutputStream() {
          @Override
          public void write(int next) {
            nanos.addAndGet(Duration.ofSeconds(1).toNanos());
            room.open().take(LARGE, 1);
          }
        };

    stalled.watching(unread).write(new byte[1]);

    assertThat(disconnected).isTrue();
  }

  @Test
  void aSmallMessageNeedsNoRoom() {
    reader(message('B', LARGE)).next();
    reader(message('B', LARGE)).next();
    assertThat(reader(message('B', 60_000)).next().rest().remaining()).isEqualTo(60_000);
  }

  @Test
  void aBatchIsHeldOnlyIfAnsweringItNeedsNoMoreInput() {
    byte[] query = message('Q', 9);
    assertThat(holdsBatch(message('B', 9), message('E', 5), message('S', 0))).isTrue();
    assertThat(holdsBatch(query)).isTrue();
    assertThat(holdsBatch()).isFalse();
    assertThat(holdsBatch(message('B', 9), message('E', 5))).isFalse();
    assertThat(holdsBatch(Arrays.copyOf(query, query.length - 1))).isFalse();
    assertThat(holdsBatch(message('B', LARGE), message('S', 0))).isFalse();
    assertThat(holdsBatch(new byte[] {'S', 0, 0, 0, 1})).isFalse();
  }

  /** Returns a reader whose client sends these bytes, stalls while others act, and then leaves. */
  private MessageReader stallingAfter(byte[] sent, Runnable disconnect, Runnable meanwhile) {
    var input =
        new ByteArrayInputStream(sent) {
          @Override
          public synchronized int read(byte[] into, int from, int length) {
            if (available() == 0) {
              meanwhile.run();
            }
            return super.read(into, from, length);
          }
        };
    return new MessageReader(input, room, disconnect);
  }

  private boolean holdsBatch(byte[]... afterBegin) {
    MessageReader reader =
        reader(message('Q', 6), com.google.common.primitives.Bytes.concat(afterBegin));
    reader.next();
    return reader.holdsWholeBatch();
  }

  private MessageReader reader(byte[]... messages) {
    return new MessageReader(
        new ByteArrayInputStream(com.google.common.primitives.Bytes.concat(messages)),
        room,
        () -> {});
  }

  private static byte[] message(char type, int length) {
    return ByteBuffer.allocate(5 + length).put((byte) type).putInt(4 + length).array();
  }
}
