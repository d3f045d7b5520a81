package io.anabranch.shard;

import io.anabranch.base.DurableFiles;
import io.anabranch.net.NodeKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a replica keeps the notes by which its trees are compared with its peers'. */
public final class DigestFiles {
  private static final String USUAL = "digests";

  /** The notes that 0.4.0 keeps under the other name may be of trees that lacked their rows. */
  private static final String OF_BRANCHES = "branch-digests";

  private DigestFiles() {}

  static Path of(Path replica, NodeKind kind) {
    return replica.resolve(kind == NodeKind.BRANCH_SHARD ? OF_BRANCHES : USUAL);
  }

  /**
   * Keeps the notes of a branch replica from before 0.4.0. A peer that applies such a release's
   * entries only now may number its trees differently, and only these notes show that.
   */
  public static void keepEarlier(Path replica) {
    Path earlier = replica.resolve(USUAL);
    try {
      if (Files.exists(earlier)) {
        DurableFiles.write(replica.resolve(OF_BRANCHES), Files.readAllBytes(earlier));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
