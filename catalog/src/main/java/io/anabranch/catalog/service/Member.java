package io.anabranch.catalog.service;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import org.jspecify.annotations.Nullable;

/**
 * One node, as the configuration describes it.
 *
 * @param machine the same for all nodes that share their processors
 * @param sqlAddress a gateway's host and port
 * @param sqlTls whether that gateway requires TLS
 */
public record Member(
    NodeId id,
    NodeKind kind,
    String machine,
    String dataDir,
    @Nullable String sqlAddress,
    boolean sqlTls) {}
