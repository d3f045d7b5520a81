/** Requests to nodes and to the catalog that concern no shard's rows. */
package io.anabranch.protocol.control;
