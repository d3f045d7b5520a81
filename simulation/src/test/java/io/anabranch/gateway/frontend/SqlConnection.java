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

  /** An error that the gateway sent. */
  public static final class Failure extends RuntimeException {
    public final String state;

    Failure(String state, String message) {
      super(state + " " + message);
      this.state = state;
    }
  }

  private final ByteArrayOutputStream sent = new ByteArrayOutputStream();
  private final MessageWriter output = new MessageWriter(sent);
  private final Services services;
  private final Conversation conversation;

  public SqlConnection(Services services, String database) {
    this.services = services;

    var session = new Session(services, 1, "admin", database, Settings.INITIAL, output);
    conversation =
        new Conversation(
            session,
            new StatementCache(),
            new MessageReader(InputStream.nullInputStream(), ROOM, () -> {}),
            output);
  }

  public io.anabranch.base.Scheduler scheduler() {
    return services.scheduler();
  }

  /** Runs statements and returns their rows, as text. */
  public List<List<String>> run(String sql) {
    output.begin('Q').string(sql).end();
    try (var query = takeSent()) {
      conversation.answer(query.next());
    }
    var rows = new ArrayList<List<String>>();
    try (var answers = takeSent()) {
      for (Message answer = answers.next(); answer.type() != 'Z'; answer = answers.next()) {
        if (answer.type() == 'D') {
          rows.add(row(answer));
        } else if (answer.type() == 'E') {
          throw failure(answer);
        }
      }
    }
    return rows;
  }

  private MessageReader takeSent() {
    output.flush();
    var bytes = new ByteArrayInputStream(sent.toByteArray());
    sent.reset();
    return new MessageReader(bytes, ROOM, () -> {});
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
