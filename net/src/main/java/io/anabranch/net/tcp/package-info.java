/** The transport between processes. */
package io.anabranch.net.tcp;
