/**
 * A transport inside one process, so that tests need no sockets. {@code MemoryNetwork} joins its
 * nodes.
 */
package io.anabranch.net.memory;
