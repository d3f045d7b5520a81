/** Reads and writes the messages of PostgreSQL's protocol. */
package io.anabranch.gateway.wire;
