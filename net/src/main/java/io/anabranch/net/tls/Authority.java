package io.anabranch.net.tls;

import com.google.common.net.InetAddresses;
import io.anabranch.base.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority. Its key is on no node, so no node can make itself another. */
public final class Authority {
  public static final String KEY_FILE = "ca.key";
  private static final X500Principal NAME = new X500Principal("CN=Anabranch cluster authority");
  private static final Duration VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509Certificate certificate;
  private final PrivateKey key;

  private Authority(X509Certificate certificate, PrivateKey key) {
    this.certificate = certificate;
    this.key = key;
  }

  /** Reads the authority in a folder, after creating it if the folder has none. */
  public static Authority open(Path folder) throws IOException {
    Path certificateFile = folder.resolve(Credentials.AUTHORITY_FILE);
    try {
      if (!Files.exists(certificateFile)) {
        if (Files.exists(folder.resolve(KEY_FILE))) {
          throw new IOException(
              certificateFile
                  + " is missing. Copy it back from any node's folder, since a new authority would overwrite "
                  + KEY_FILE);
        }
        KeyPair keys = newKeys();
        var draft =
            draft(NAME, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        DurableFiles.createFolder(folder);
        Pem.write(folder.resolve(KEY_FILE), keys.getPrivate());
        Pem.write(certificateFile, sign(draft, keys.getPrivate()));
      }
      return new Authority(
          Pem.readCertificate(certificateFile), Pem.readKey(folder.resolve(KEY_FILE)));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("the authority in " + folder + " is not valid: " + e.getMessage(), e);
    }
  }

  /** Writes a node's credentials. Clients may reach the node by any of the host names. */
  public void issue(Identity identity, List<String> hosts, Path folder) throws IOException {
    try {
      KeyPair keys = newKeys();
      var names =
          hosts.stream()
              .map(host ->
                  new GeneralName(
                      InetAddresses.isInetAddress(host)
                          ? GeneralName.iPAddress
                          : GeneralName.dNSName,
                      host))
              .toArray(GeneralName[]::new);
      var draft =
          draft(identity.subject(), keys.getPublic())
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(
                      new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                      }))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      DurableFiles.createFolder(folder);
      // The certificate marks a finished folder, so it goes first and comes last.
      Files.deleteIfExists(folder.resolve(Credentials.CERTIFICATE_FILE));
      Pem.write(folder.resolve(Credentials.AUTHORITY_FILE), certificate);
      Pem.write(folder.resolve(Credentials.KEY_FILE), keys.getPrivate());
      Pem.write(folder.resolve(Credentials.CERTIFICATE_FILE), sign(draft, key));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("could not issue a certificate to " + identity.peer().id(), e);
    }
  }

  /** Returns whom the certificate in a folder names, if there is one. */
  public static Optional<Identity> issuedIn(Path folder) throws IOException {
    Path file = folder.resolve(Credentials.CERTIFICATE_FILE);
    try {
      return Files.exists(file)
          ? Optional.of(Identity.of(Pem.readCertificate(file)))
          : Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not a certificate", e);
    }
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(X500Principal subject, PublicKey key)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            NAME,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(VALIDITY)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
