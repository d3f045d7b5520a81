package io.anabranch.system.clients;

import com.google.common.primitives.Ints;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.SocketFactory;

/** Speaks the protocol message by message, on a socket that the JDBC driver has logged in. */
final class RawClient implements AutoCloseable {
  private static final ThreadLocal<Socket> OPENED = new ThreadLocal<>();
  private static final String END_MARKER = "end of the exchange";
  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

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

    String firstString() {
      return new String(body(), StandardCharsets.UTF_8).split("\0", 2)[0];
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
  private boolean skippingToSync;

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
   * Sends the messages, and returns the type and body of each answer, or for an error its SQLSTATE.
   * The last is "closed" if the server hung up.
   */
  List<String> exchange(List<Request> requests) throws IOException {
    List<Request> ending =
        List.of(
            Request.of('c'),
            Request.of('S'),
            Request.of('Q', "ROLLBACK; SELECT '" + END_MARKER + "'"));
    List<String> answers = new ArrayList<>();
    try {
      send(Stream.concat(requests.stream(), ending.stream()).toList());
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

  /**
   * Sends the messages as a driver would: after each Flush, Sync or Query, it sends nothing more
   * until it has every answer that is due. So an answer that the server holds back ends in a
   * timeout. It closes the portal of a Bind or Query that failed: PostgreSQL keeps that one half
   * made, and calls it empty.
   */
  List<String> converse(List<Request> requests) throws IOException {
    List<String> answers = new ArrayList<>();
    int sent = 0;
    String halfMade = null;
    for (int end = 1; end <= requests.size(); end++) {
      boolean copyGoesOn = end < requests.size() && "dcf".indexOf(requests.get(end).type()) >= 0;
      if ("HSQ".indexOf(requests.get(end - 1).type()) >= 0 && !copyGoesOn) {
        send(requests.subList(sent, end));
        for (; sent < end; sent++) {
          Request request = requests.get(sent);
          int known = answers.size();
          readAnswers(request.type(), answers);
          if ("BQ".indexOf(request.type()) >= 0
              && answers.stream().skip(known).anyMatch(answer -> answer.startsWith("E"))) {
            halfMade = request.type() == 'Q' ? "" : request.firstString();
          }
        }
        if (halfMade != null && !skippingToSync) {
          send(List.of(Request.of('C', 'P', halfMade), Request.of('H')));
          readAnswers('C', answers);
          halfMade = null;
        }
      }
    }
    return answers;
  }

  private void readAnswers(char request, List<String> answers) throws IOException {
    skippingToSync &= request != 'S';
    String lastAnswers =
        switch (request) {
          case 'P', 'B', 'C' -> "123E";
          case 'D' -> "TnE";
          case 'E' -> "CIsE";
          case 'Q', 'S' -> "Z";
          default -> "";
        };
    for (boolean due = !skippingToSync && !lastAnswers.isEmpty(); due; ) {
      answers.add(read());
      char type = answers.getLast().charAt(0);
      due = lastAnswers.indexOf(type) < 0;
      skippingToSync = type == 'E';
    }
  }

  private void send(List<Request> requests) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (Request request : requests) {
      bytes.write(request.type());
      bytes.writeBytes(Ints.toByteArray(request.body().length + Integer.BYTES));
      bytes.writeBytes(request.body());
    }
    socket.getOutputStream().write(bytes.toByteArray());
  }

  private String read() throws IOException {
    char type = (char) input.readByte();
    String body = new String(input.readNBytes(input.readInt() - 4), StandardCharsets.ISO_8859_1);
    return switch (type) {
      case 'E', 'N' -> type + " " + body.split("\0C")[1].substring(0, 5);
      // Each column's name is followed by its table's OID, which no two servers share.
      case 'T' ->
          "T " + printable(body.substring(2).replaceAll("(?s)([^\0]*)\0.{4}(.{14})", "$1$2"));
      default -> (type + " " + printable(body)).strip();
    };
  }

  private static String printable(String body) {
    return UNPRINTABLE
        .matcher(body)
        .replaceAll(
            found -> found.group().equals("\0") ? "." : "<" + (int) found.group().charAt(0) + ">");
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
