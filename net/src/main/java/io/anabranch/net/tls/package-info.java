/** The cluster's certificate authority, and each node's identity. */
package io.anabranch.net.tls;
