/**
 * A connection's state: its settings, its open transaction and the DDL that waits for its commit.
 */
package io.anabranch.gateway.session;
