/** COPY in and out: its formats, and sending its rows to the shards in batches. */
package io.anabranch.gateway.copy;
