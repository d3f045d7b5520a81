/**
 * The transport between processes. {@code TcpTransport} keeps a {@code Link} for each peer and
 * lane, opened on demand with mutual TLS, and {@code Inbound} admits the callers at the other end.
 */
package io.anabranch.net.tcp;
