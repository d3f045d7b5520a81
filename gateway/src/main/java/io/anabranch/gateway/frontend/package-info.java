/** A client's conversation: logging in, prepared statements, portals and cursors. */
package io.anabranch.gateway.frontend;
