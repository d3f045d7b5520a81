package io.anabranch.net.tls;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import java.security.cert.X509Certificate;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * Who a certificate says that its holder is.
 *
 * @param generation rises when the node's machine is replaced, which shuts the old machine out
 */
public record Identity(Peer peer, int generation) {
  private static final Pattern SUBJECT =
      Pattern.compile("CN=([\\w.-]+),OU=(\\w+),O=Anabranch generation (\\d+)");

  public static Identity of(X509Certificate certificate) {
    var subject = SUBJECT.matcher(certificate.getSubjectX500Principal().getName());
    if (!subject.matches()) {
      throw new IllegalArgumentException(
          "not a node's certificate: " + certificate.getSubjectX500Principal());
    }
    return new Identity(
        new Peer(new NodeId(subject.group(1)), NodeKind.valueOf(subject.group(2))),
        Integer.parseInt(subject.group(3)));
  }

  X500Principal subject() {
    return new X500Principal(
        "CN=%s,OU=%s,O=Anabranch generation %s".formatted(peer.id(), peer.kind(), generation));
  }
}
