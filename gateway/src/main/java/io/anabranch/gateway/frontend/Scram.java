package io.anabranch.gateway.frontend;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.wire.Message;
import io.anabranch.gateway.wire.MessageReader;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.protocol.control.ScramVerifier;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of SCRAM-SHA-256 (RFC 5802), with or without channel binding, as PostgreSQL
 * carries it.
 */
final class Scram {
  private static final String MECHANISM = "SCRAM-SHA-256";
  private static final String BOUND_MECHANISM = MECHANISM + "-PLUS";
  private static final int SASL_REQUEST = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;

  /** The length by which a client leaves its first message until it has had an empty challenge. */
  private static final int NO_RESPONSE = -1;

  private static final int NONCE_BYTES = 18;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile(
          "(?<header>(?<flag>[ny]|p=tls-server-end-point),,)(?<bare>n=[^,]*,r=(?<nonce>[\\p{Graph}&&[^,]]+)(,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<unproved>c=(?<binding>[^,]*),r=(?<nonce>[^,]*)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");
  private static final SecureRandom RANDOM = new SecureRandom();

  private Scram() {}

  /**
   * Returns whether the client knows the password.
   *
   * @param channel what ties a login to this connection, if anything can
   */
  static boolean authenticate(
      ScramVerifier verifier, @Nullable Bytes channel, MessageReader input, MessageWriter output) {
    List<String> offered =
        channel == null ? List.of(MECHANISM) : List.of(BOUND_MECHANISM, MECHANISM);
    output.begin('R').int32(SASL_REQUEST);
    offered.forEach(output::string);
    output.int8(0).end();
    Message initial = response(input, output);
    String mechanism = initial.string();
    if (!offered.contains(mechanism)) {
      throw Message.violation("client selected an invalid SASL authentication mechanism");
    }
    if (initial.int32() == NO_RESPONSE) {
      initial.expectEnd();
      output.begin('R').int32(SASL_CONTINUE).end();
      initial = response(input, output);
    }
    Matcher first = match(CLIENT_FIRST, initial);
    Bytes binding = binding(first, mechanism.equals(BOUND_MECHANISM), channel);
    byte[] random = new byte[NONCE_BYTES];
    RANDOM.nextBytes(random);
    String nonce = first.group("nonce") + base64(Bytes.wrap(random));
    String challenge =
        "r=" + nonce + ",s=" + base64(verifier.salt()) + ",i=" + verifier.iterations();
    output.begin('R').int32(SASL_CONTINUE).bytes(Bytes.utf8(challenge).array()).end();

    Matcher last = match(CLIENT_FINAL, response(input, output));
    String exchange = first.group("bare") + "," + challenge + "," + last.group("unproved");
    if (!last.group("nonce").equals(nonce)
        || !last.group("binding").equals(base64(binding))
        || !verifier.accepts(exchange, Base64.getDecoder().decode(last.group("proof")))) {
      return false;
    }
    output
        .begin('R')
        .int32(SASL_FINAL)
        .bytes(Bytes.utf8("v=" + base64(verifier.signature(exchange))).array())
        .end();
    return true;
  }

  /** Returns what the client must repeat in its last message, under its proof. */
  private static Bytes binding(Matcher first, boolean bound, @Nullable Bytes channel) {
    String flag = first.group("flag");
    // By "y" the client says that it was offered no binding, so someone has removed the offer.
    if (bound != flag.startsWith("p") || (flag.equals("y") && channel != null)) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "SCRAM channel binding negotiation error");
    }
    Bytes header = Bytes.utf8(first.group("header"));
    return bound && channel != null
        ? Bytes.wrap(com.google.common.primitives.Bytes.concat(header.array(), channel.array()))
        : header;
  }

  private static Message response(MessageReader input, MessageWriter output) {
    output.flush();
    Message message = input.authenticationMessage();
    if (message.type() != 'p') {
      throw Message.violation("expected a SASL response");
    }
    return message;
  }

  private static Matcher match(Pattern pattern, Message message) {
    Matcher matcher = pattern.matcher(StandardCharsets.UTF_8.decode(message.rest()));
    if (!matcher.matches()) {
      throw Message.violation("malformed SCRAM message");
    }
    return matcher;
  }

  private static String base64(Bytes bytes) {
    return Base64.getEncoder().encodeToString(bytes.array());
  }
}
