package io.anabranch.gateway.frontend;

import io.anabranch.base.Bytes;
import io.anabranch.gateway.wire.Message;
import io.anabranch.gateway.wire.MessageReader;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.protocol.control.ScramVerifier;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of SCRAM-SHA-256 (RFC 5802), as PostgreSQL carries it. */
final class Scram {
  private static final String MECHANISM = "SCRAM-SHA-256";
  private static final int SASL_REQUEST = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final int NONCE_BYTES = 18;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[\\p{Graph}&&[^,]]+)(,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<unproved>c=(?<binding>[^,]*),r=(?<nonce>[^,]*)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");
  private static final SecureRandom RANDOM = new SecureRandom();

  private Scram() {}

  /** Returns whether the client knows the password. */
  static boolean authenticate(ScramVerifier verifier, MessageReader input, MessageWriter output) {
    output.begin('R').int32(SASL_REQUEST).string(MECHANISM).int8(0).end();
    Message initial = response(input, output);
    if (!initial.string().equals(MECHANISM)) {
      throw Message.violation("client selected an invalid SASL authentication mechanism");
    }
    initial.int32();
    Matcher first = match(CLIENT_FIRST, initial);
    byte[] random = new byte[NONCE_BYTES];
    RANDOM.nextBytes(random);
    String nonce = first.group("nonce") + base64(Bytes.wrap(random));
    String challenge =
        "r=" + nonce + ",s=" + base64(verifier.salt()) + ",i=" + verifier.iterations();
    output.begin('R').int32(SASL_CONTINUE).bytes(Bytes.utf8(challenge).array()).end();

    Matcher last = match(CLIENT_FINAL, response(input, output));
    String exchange = first.group("bare") + "," + challenge + "," + last.group("unproved");
    if (!last.group("nonce").equals(nonce)
        || !last.group("binding").equals(base64(Bytes.utf8(first.group("header"))))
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
