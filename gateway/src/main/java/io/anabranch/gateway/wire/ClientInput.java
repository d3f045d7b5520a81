package io.anabranch.gateway.wire;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A client's bytes. Only a read shows that a client has gone, and its session does not read while a
 * statement runs, so another thread may read ahead.
 */
public final class ClientInput extends InputStream {
  private static final int MOST_BYTES_AHEAD = 16 * 1024;

  private final Socket socket;
  private final InputStream input;
  private final ReentrantLock reading = new ReentrantLock();
  private ByteBuffer ahead = ByteBuffer.allocate(0);
  private int patienceMillis;

  public ClientInput(Socket socket) throws IOException {
    this.socket = socket;
    this.input = socket.getInputStream();
  }

  /** Makes the session's later reads time out, or with zero wait for ever. */
  public void limitWaits(Duration limit) {
    patienceMillis = (int) limit.toMillis();
  }

  @Override
  public int read() throws IOException {
    var one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] target, int from, int length) throws IOException {
    reading.lock();
    try {
      if (!ahead.hasRemaining()) {
        socket.setSoTimeout(patienceMillis);
        return input.read(target, from, length);
      }
      int count = Math.min(length, ahead.remaining());
      ahead.get(target, from, count);
      return count;
    } finally {
      reading.unlock();
    }
  }

  /** Returns whether the client has closed or reset the connection. Any thread. */
  public boolean hasEnded() {
    if (!reading.tryLock()) {
      return false;
    }
    try {
      return readAhead();
    } catch (SocketTimeoutException silent) {
      return false;
    } catch (IOException reset) {
      return true;
    } finally {
      reading.unlock();
    }
  }

  private boolean readAhead() throws IOException {
    ahead = ahead.capacity() == 0 ? ByteBuffer.allocate(MOST_BYTES_AHEAD) : ahead.compact();
    try {
      socket.setSoTimeout(1);
      while (ahead.hasRemaining()) {
        int count =
            input.read(ahead.array(), ahead.arrayOffset() + ahead.position(), ahead.remaining());
        if (count < 0) {
          return true;
        }
        ahead.position(ahead.position() + count);
      }
      return false;
    } finally {
      ahead.flip();
    }
  }
}
