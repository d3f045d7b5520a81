package io.anabranch.catalog.drive;

import io.anabranch.api.config.ClusterConfig;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import java.util.Optional;

/** The least heap that the nodes of a cluster have for what each replica must hold. */
public record HeapShares(SchemaLimit schemas, BranchRoom branches) {
  private static final int SCHEMAS_PERCENT = 50;
  private static final int BRANCHES_PERCENT = 45;

  /** Works them out for the nodes of a cluster file, with replicas in some places. */
  public interface Sizing {
    HeapShares of(ClusterConfig cluster, Topology topology);
  }

  public static HeapShares of(long schemaBytes, long branchBytes) {
    return new HeapShares(new SchemaLimit(schemaBytes), new BranchRoom(branchBytes));
  }

  /** Returns those of one node, which holds at least one schema. */
  public static HeapShares ofNode(NodeKind kind, long heapBytes, int replicas) {
    int shares = Math.max(1, replicas);
    return of(
        heapBytes * SCHEMAS_PERCENT / 100 / shares,
        kind == NodeKind.BRANCH_SHARD
            ? heapBytes * BRANCHES_PERCENT / 100 / shares
            : Long.MAX_VALUE);
  }

  public HeapShares least(HeapShares other) {
    return of(
        Math.min(schemas.heapBytes(), other.schemas.heapBytes()),
        Math.min(branches.heapBytes(), other.branches.heapBytes()));
  }

  /** Returns why the cluster could not go on with these shares in place of larger ones. */
  public Optional<String> refusalInPlaceOf(HeapShares present, CatalogState state) {
    return schemas
        .refusalOf(state.production().current())
        .filter(_ -> schemas.heapBytes() < present.schemas.heapBytes())
        .or(() ->
            branches
                .refusalOfAll(state)
                .filter(_ -> branches.heapBytes() < present.branches.heapBytes()));
  }
}
