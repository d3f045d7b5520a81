/**
 * A client's side of a gateway. The {@code Listener} gives each {@code Connection} a virtual
 * thread. After the login, a {@code Conversation} answers its messages, with the prepared
 * statements and portals of its {@code NamedObjects}.
 */
package io.anabranch.gateway.frontend;
