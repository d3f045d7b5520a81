package io.anabranch.system.clients;

import io.anabranch.base.Bytes;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.net.SocketFactory;

/** Speaks the protocol message by message, on a socket that the JDBC driver has logged in. */
final class RawClient implements AutoCloseable {
  private static final ThreadLocal<Socket> OPENED = new ThreadLocal<>();
  private static final String END_MARKER = "end of the exchange";

  /** Lets the test keep the driver's socket. */
  public static final class KeepingFactory extends SocketFactory {
    @Override
    public Socket createSocket() {
      OPENED.set(new Socket());
      return OPENED.get();
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
      throw new UnsupportedOperationException();
    }
  }

  /** One message to send. */
  record Request(char type, Bytes content) {
    Request(char type, byte[] body) {
      this(type, Bytes.wrap(body));
    }

    byte[] body() {
      return content.array();
    }

    /**
     * Builds a body of strings, Shorts, Integers, Characters and byte arrays, the last with their
     * length.
     */
    static Request of(char type, Object... fields) {
      ByteBuffer body = ByteBuffer.allocate(1 << 16);
      for (Object field : fields) {
        switch (field) {
          case String text -> body.put(text.getBytes(StandardCharsets.UTF_8)).put((byte) 0);
          case Short number -> body.putShort(number);
          case Integer number -> body.putInt(number);
          case Character letter -> body.put((byte) letter.charValue());
          default -> body.putInt(((byte[]) field).length).put((byte[]) field);
        }
      }
      return new Request(type, Arrays.copyOf(body.array(), body.position()));
    }

    @Override
    public String toString() {
      return type + " " + new String(body(), StandardCharsets.ISO_8859_1).replace('\0', '·');
    }
  }

  private final Connection connection;
  private final Socket socket;
  private final DataInputStream input;

  RawClient(URI database) throws SQLException, IOException {
    connection =
        TestCluster.connect(
            URI.create(
                database.toString().split("\\?")[0]
                    + "?sslmode=disable&socketFactory="
                    + KeepingFactory.class.getName()));
    socket = OPENED.get();
    socket.setSoTimeout(60_000);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /**
   * Sends the messages, and returns the type of each answer, with the SQLSTATE of an error and the
   * text of a row or a tag. The last is "closed" if the server hung up.
   */
  List<String> exchange(List<Request> requests) throws IOException {
    var bytes = new ByteArrayOutputStream();
    List<Request> ending =
        List.of(
            Request.of('c'),
            Request.of('S'),
            Request.of('Q', "ROLLBACK; SELECT '" + END_MARKER + "'"));
    for (Request request : Stream.concat(requests.stream(), ending.stream()).toList()) {
      bytes.writeBytes(
          ByteBuffer.allocate(5)
              .put((byte) request.type())
              .putInt(request.body().length + 4)
              .array());
      bytes.writeBytes(request.body());
    }
    List<String> answers = new ArrayList<>();
    try {
      socket.getOutputStream().write(bytes.toByteArray());
      for (String answer = read(); !answer.contains(END_MARKER); answer = read()) {
        answers.add(answer);
      }
      read();
      read();
    } catch (EOFException | SocketException e) {
      answers.add("closed");
    }
    return answers;
  }

  private String read() throws IOException {
    char type = (char) input.readByte();
    String body = new String(input.readNBytes(input.readInt() - 4), StandardCharsets.ISO_8859_1);
    return switch (type) {
      case 'E' -> "E " + body.split("\0C")[1].substring(0, 5);
      case 'C', 'D', 'Z' -> type + " " + body.replaceAll("[\\x00-\\x1f]", "");
      default -> String.valueOf(type);
    };
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
