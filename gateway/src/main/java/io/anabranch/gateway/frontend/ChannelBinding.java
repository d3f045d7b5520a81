package io.anabranch.gateway.frontend;

import io.anabranch.base.Bytes;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSession;

/** Ties a login to the gateway's certificate, as {@code tls-server-end-point} (RFC 5929). */
final class ChannelBinding {
  private static final Pattern SIGNATURE = Pattern.compile("SHA(256|384|512)with.*");

  private ChannelBinding() {}

  /**
   * Returns the certificate's hash, by the function that its signature uses. Some signatures, such
   * as Ed25519, name none, and then no client can bind.
   */
  static Optional<Bytes> of(SSLSession session) {
    var certificate = (X509Certificate) session.getLocalCertificates()[0];
    Matcher signature = SIGNATURE.matcher(certificate.getSigAlgName());
    if (!signature.matches()) {
      return Optional.empty();
    }
    try {
      MessageDigest hash = MessageDigest.getInstance("SHA-" + signature.group(1));
      return Optional.of(Bytes.wrap(hash.digest(certificate.getEncoded())));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot hash the gateway's certificate", e);
    }
  }
}
