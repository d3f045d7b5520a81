package io.anabranch.net.tls;

import io.anabranch.base.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * A node's key and certificate, which prove who it is to other nodes and to SQL and HTTP clients.
 *
 * @param tls presents the certificate, and trusts only the cluster's authority
 * @param authority that authority's public key
 */
public record Credentials(
    Identity identity,
    SSLContext tls,
    KeyManagerFactory keys,
    TrustManagerFactory trust,
    Bytes authority,
    Path folder) {
  public static final String AUTHORITY_FILE = "ca.pem";
  static final String CERTIFICATE_FILE = "node.pem";
  static final String KEY_FILE = "node.key";

  /** Reads a folder that {@link Authority#issue} wrote. */
  public static Credentials read(Path folder) throws IOException {
    try {
      X509Certificate authority = Pem.readCertificate(folder.resolve(AUTHORITY_FILE));
      X509Certificate certificate = Pem.readCertificate(folder.resolve(CERTIFICATE_FILE));
      certificate.verify(authority.getPublicKey());
      certificate.checkValidity();
      KeyStore store = emptyStore();
      store.setKeyEntry(
          "node",
          Pem.readKey(folder.resolve(KEY_FILE)),
          new char[0],
          new X509Certificate[] {certificate});
      var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, new char[0]);
      TrustManagerFactory trust = trustIn(authority);
      return new Credentials(
          Identity.of(certificate),
          context(keys.getKeyManagers(), trust),
          keys,
          trust,
          Bytes.wrap(authority.getPublicKey().getEncoded()),
          folder.toAbsolutePath());
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "the credentials in " + folder + " are not valid: " + e.getMessage(), e);
    }
  }

  /** Returns a context for a client that has no certificate of its own. */
  public static SSLContext trusting(Path authorityFile) throws IOException {
    try {
      return context(new KeyManager[0], trustIn(Pem.readCertificate(authorityFile)));
    } catch (GeneralSecurityException e) {
      throw new IOException(authorityFile + " is not a certificate: " + e.getMessage(), e);
    }
  }

  private static TrustManagerFactory trustIn(X509Certificate authority)
      throws IOException, GeneralSecurityException {
    KeyStore store = emptyStore();
    store.setCertificateEntry("authority", authority);
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    return trust;
  }

  private static SSLContext context(KeyManager[] keys, TrustManagerFactory trust)
      throws GeneralSecurityException {
    var context = SSLContext.getInstance("TLS");
    context.init(keys, trust.getTrustManagers(), null);
    return context;
  }

  /** The store never leaves memory, so it need not pay for PKCS#12's slow key derivation. */
  private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
