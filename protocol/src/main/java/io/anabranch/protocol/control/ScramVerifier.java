package io.anabranch.protocol.control;

import io.anabranch.base.Bytes;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** What a server keeps to check a password by SCRAM-SHA-256 (RFC 5802 and 7677). */
public record ScramVerifier(Bytes salt, int iterations, Bytes storedKey, Bytes serverKey) {
  private static final int ITERATIONS = 4096;

  /** Derives the verifier of an ASCII password. */
  public static ScramVerifier of(String password, Bytes salt) {
    try {
      var spec = new PBEKeySpec(password.toCharArray(), salt.array(), ITERATIONS, 256);
      Bytes salted =
          Bytes.wrap(
              SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                  .generateSecret(spec)
                  .getEncoded());
      return new ScramVerifier(
          salt, ITERATIONS, sha256(hmac(salted, "Client Key")), hmac(salted, "Server Key"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns whether the client's proof of this exchange shows that it knows the password. */
  public boolean accepts(String authMessage, byte[] proof) {
    byte[] clientKey = hmac(storedKey, authMessage).array();
    if (proof.length != clientKey.length) {
      return false;
    }
    for (int i = 0; i < proof.length; i++) {
      clientKey[i] ^= proof[i];
    }
    return MessageDigest.isEqual(sha256(Bytes.wrap(clientKey)).array(), storedKey.array());
  }

  /** Returns the server's proof of this exchange. */
  public Bytes signature(String authMessage) {
    return hmac(serverKey, authMessage);
  }

  public static Bytes hmac(Bytes key, String message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key.array(), "HmacSHA256"));
      return Bytes.wrap(mac.doFinal(Bytes.utf8(message).array()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Bytes sha256(Bytes input) {
    try {
      return Bytes.wrap(MessageDigest.getInstance("SHA-256").digest(input.array()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public String toString() {
    return "ScramVerifier[...]";
  }
}
