package io.anabranch.catalog.service;

import com.google.common.hash.Hashing;
import io.anabranch.api.Role;
import io.anabranch.base.Bytes;
import io.anabranch.catalog.state.User;
import io.anabranch.protocol.control.ScramVerifier;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Set;

/**
 * A user's one secret. The SQL password of each cluster is derived from it one way, so that nothing
 * a branch gateway holds or sees opens production or the API.
 */
public record Token(String text) {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int SECRET_BYTES = 24;

  /** The clusters that have a password. */
  enum Realm {
    PRODUCTION,
    BRANCH
  }

  static Token generate() {
    byte[] secret = new byte[SECRET_BYTES];
    RANDOM.nextBytes(secret);
    return new Token("ab_" + Base64.getUrlEncoder().encodeToString(secret));
  }

  Bytes hash() {
    return Bytes.wrap(Hashing.sha256().hashString(text, StandardCharsets.UTF_8).asBytes());
  }

  String password(Realm realm) {
    return derive("password " + realm).toString();
  }

  User toUser(String name, Set<Role> roles) {
    return new User(name, roles, hash(), verifier(Realm.PRODUCTION), verifier(Realm.BRANCH));
  }

  private ScramVerifier verifier(Realm realm) {
    return ScramVerifier.of(password(realm), derive("salt " + realm));
  }

  private Bytes derive(String purpose) {
    return Bytes.wrap(
        Arrays.copyOf(ScramVerifier.hmac(Bytes.utf8(text), purpose).array(), SECRET_BYTES));
  }

  @Override
  public String toString() {
    return "Token[...]";
  }
}
