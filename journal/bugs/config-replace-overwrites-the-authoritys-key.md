# `config replace` overwrote the authority's key

Found by independent model-run testing of 03e44ccd.

**How it showed.** With `ca.pem` moved away, the command exited 0 and wrote a new `ca.key`.

**Cause.** A missing certificate was taken for a missing authority.

**Fix.** A key without its certificate is refused, with the advice to copy it back from a node.

**Test.** `TcpTransportTest.anAuthorityWithoutItsCertificateKeepsItsKey`.
