package io.anabranch.catalog;

import io.anabranch.backup.archive.LogCursor;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.catalog.service.Member;
import io.anabranch.catalog.service.Token;
import io.anabranch.net.layout.KnownLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * What a catalog node needs to know.
 *
 * @param members every node of the cluster, in the order to show them
 * @param adminToken the secret of the built-in administrator
 * @param heap what the nodes of its file had when this one started, with which a move is compared
 * @param limits what new DDL and branches may take, which also allows for nodes that the file lacks
 * @param headStartRows the least rows of a merge that is built during its review
 */
public record CatalogSettings(
    Path folder,
    KnownLayout layout,
    Duration rebuildAfter,
    List<Member> members,
    Token adminToken,
    HeapShares heap,
    HeapShares limits,
    HeapShares.Sizing sizing,
    LogCursor.Opener savedLogs,
    long headStartRows) {
  /** Fewer are built in about a second, which is not worth hiding. */
  public static final long HEAD_START_ROWS = 1_000_000;
}
