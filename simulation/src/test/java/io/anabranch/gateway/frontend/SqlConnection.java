package io.anabranch.gateway.frontend;

import io.anabranch.gateway.limits.MessageRoom;
import io.anabranch.gateway.session.Services;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.session.Settings;
import io.anabranch.gateway.wire.Message;
import io.anabranch.gateway.wire.MessageReader;
import io.anabranch.gateway.wire.MessageWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/**
 * A client inside a gateway, past the socket and the login. It is in this package for {@link
 * Conversation}.
 */
public final class SqlConnection {
  private static final MessageRoom ROOM = new MessageRoom(64 << 20, Duration.ZERO, () -> 0);

  private static final int BYTES_AFTER_A_NAME = 18;

  /** The columns that were described, the rows, and the last command tag. */
  public record Result(List<String> columns, List<List<String>> rows, String tag) {}

  /** An error that the gateway sent. */
  public static final class Failure extends RuntimeException {
    public final String state;

    Failure(String state, String message) {
      super(state + " " + message);
      this.state = state;
    }
  }

  /** Holds a whole batch of the client's messages, since the gateway looks ahead. */
  private static final class Inbox extends FilterInputStream {
    Inbox() {
      super(InputStream.nullInputStream());
    }

    void fill(InputStream batch) {
      in = batch;
    }
  }

  private final ByteArrayOutputStream sent = new ByteArrayOutputStream();
  private final MessageWriter output = new MessageWriter(sent);
  private final Inbox inbox = new Inbox();
  private final MessageReader input = new MessageReader(inbox, ROOM, () -> {});
  private final Services services;
  private final Conversation conversation;

  public SqlConnection(Services services, String database) {
    this(services, database, "admin", true);
  }

  private SqlConnection(Services services, String database, String user, boolean mayWrite) {
    this.services = services;

    var session =
        new Session(services, 1, user, () -> false, mayWrite, database, Settings.INITIAL, output);
    conversation = new Conversation(session, new StatementCache(), input, output);
  }

  /** Connects with the rights that the shards now list for a user, as a new gateway would. */
  public static SqlConnection as(String user, Services services, String database) {
    var users = new Users(services.cluster(), services.scheduler(), new NewestUsers(null));
    if (users.refresh().find(user).isEmpty()) {
      throw new AssertionError("the shards do not list " + user);
    }
    return new SqlConnection(services, database, user, users.mayWrite(user));
  }

  public io.anabranch.base.Scheduler scheduler() {
    return services.scheduler();
  }

  /** Runs statements and returns their rows, as text. */
  public List<List<String>> run(String sql) {
    return query(sql).rows();
  }

  public Result query(String sql) {
    output.begin('Q').string(sql).end();
    return exchange('Q');
  }

  public Result copy(String sql, String data) {
    output.begin('Q').string(sql).end();
    output.begin('d').bytes(data.getBytes(StandardCharsets.UTF_8)).end();
    output.begin('c').end();
    return exchange('Q');
  }

  /** Parses a statement, and returns the names of its columns. */
  public List<String> prepare(String statement, String sql) {
    output.begin('C').int8('S').string(statement).end();
    output.begin('P').string(statement).string(sql).int16(0).end();
    output.begin('D').int8('S').string(statement).end();
    return sync().columns();
  }

  /** Binds a portal, and fetches so many rows of it, or with 0 all. */
  public Result execute(String statement, List<String> parameters, String portal, int rows) {
    output.begin('C').int8('P').string(portal).end();
    output.begin('B').string(portal).string(statement).int16(0).int16(parameters.size());
    parameters.forEach(value -> output.value(value.getBytes(StandardCharsets.UTF_8)));
    output.int16(0).end();
    return fetch(portal, rows);
  }

  public Result fetch(String portal, int rows) {
    output.begin('E').string(portal).int32(rows).end();
    return sync();
  }

  public void close() {
    conversation.close();
  }

  private Result sync() {
    output.begin('S').end();
    return exchange('S');
  }

  private Result exchange(char lastType) {
    inbox.fill(takeSent());
    try (input) {
      Message message;
      do {
        message = input.next();
        conversation.answer(message);
      } while (message.type() != lastType);
    }
    List<String> columns = List.of();
    var rows = new ArrayList<List<String>>();
    String tag = "";
    try (var answers = new MessageReader(takeSent(), ROOM, () -> {})) {
      for (Message answer = answers.next(); answer.type() != 'Z'; answer = answers.next()) {
        switch (answer.type()) {
          case 'T' -> columns = columns(answer);
          case 'D' -> rows.add(row(answer));
          case 'C' -> tag = answer.string();
          case 'E' -> throw failure(answer);
          default -> {}
        }
      }
    }
    return new Result(columns, rows, tag);
  }

  private static List<String> columns(Message message) {
    var names = new ArrayList<String>();
    for (int left = message.int16(); left > 0; left--) {
      names.add(message.string());
      for (int i = 0; i < BYTES_AFTER_A_NAME; i++) {
        message.int8();
      }
    }
    return names;
  }

  private InputStream takeSent() {
    output.flush();
    var bytes = new ByteArrayInputStream(sent.toByteArray());
    sent.reset();
    return bytes;
  }

  private static List<String> row(Message message) {
    var values = new ArrayList<String>();
    for (int left = message.int16(); left > 0; left--) {
      byte[] value = message.value();
      values.add(value == null ? null : new String(value, StandardCharsets.UTF_8));
    }
    return values;
  }

  private static Failure failure(Message message) {
    var fields = new HashMap<Character, String>();
    for (String field = message.string(); !field.isEmpty(); field = message.string()) {
      fields.put(field.charAt(0), field.substring(1));
    }
    return new Failure(fields.get('C'), fields.get('M') + " " + fields.getOrDefault('D', ""));
  }
}
