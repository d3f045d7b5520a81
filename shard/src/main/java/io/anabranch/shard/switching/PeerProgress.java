package io.anabranch.shard.switching;

import io.anabranch.net.NodeId;
import io.anabranch.protocol.SwitchRequests.Wait;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.state.TreeProgress;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What each replica last said of one set of trees. A shard is as far as the slowest replica of its
 * fastest quorum, since the lead goes to one that has finished.
 */
final class PeerProgress {
  /** The progress that counts for the shard. The wait is unknown until every peer was asked. */
  record Outlook(TreeProgress progress, boolean copied, @Nullable Wait awaited) {
    Outlook(TreeProgress progress, @Nullable Wait awaited) {
      this(progress, !progress.copying(), awaited);
    }
  }

  private record Report(NodeId replica, TreeProgress progress) {}

  private final LocalShard shard;
  private final ReplicaSurvey survey;
  private final List<TreeId> trees;
  private final Map<NodeId, Optional<TreeProgress>> answers = new HashMap<>();
  private final Set<NodeId> asked = new HashSet<>();

  PeerProgress(LocalShard shard, ReplicaSurvey survey, Set<TreeId> trees) {
    this.shard = shard;
    this.survey = survey;
    this.trees = ReplicaSurvey.sorted(trees);
  }

  /** Goes by the last answers, so that no report waits for a peer, and asks for the next ones. */
  Outlook look(BuildQuorum quorum) {
    TreeProgress own = TreeProgress.of(shard.store(), trees);
    askAgain();
    // Peers that have not answered may not even have begun.
    boolean copiedAlone = survey.size(quorum) == 1 && !own.copying();
    if (answers.size() < shard.peers().size()) {
      return new Outlook(own, copiedAlone, null);
    }
    List<Report> reports = new ArrayList<>(List.of(new Report(shard.transport().self(), own)));
    for (NodeId peer : shard.peers()) {
      answerOf(peer).ifPresent(progress -> reports.add(new Report(peer, progress)));
    }
    if (reports.size() < survey.size(quorum)) {
      return new Outlook(own, copiedAlone, new Wait(0, "an answer from " + silentPeers()));
    }
    reports.sort(
        Comparator.comparing((Report report) -> !report.progress().ready())
            .thenComparingDouble(report -> -report.progress().done()));
    Report last = reports.get(survey.size(quorum) - 1);
    return new Outlook(
        // A replica that has yet to start on the trees does not know their size.
        last.progress().rowsTotal() == 0 ? last.progress().sizedLike(own) : last.progress(),
        new Wait(last.progress().done(), describe(last, own)));
  }

  /** Returns whether the peers may still build the trees without this replica. */
  boolean maySuffice(BuildQuorum quorum) {
    askAgain();
    return shard.peers().stream()
            .filter(peer ->
                !answers.containsKey(peer)
                    || answerOf(peer).filter(last -> !last.failed()).isPresent())
            .count()
        >= survey.size(quorum);
  }

  private void askAgain() {
    shard.peers().stream().filter(asked::add).forEach(this::ask);
  }

  private static String describe(Report last, TreeProgress own) {
    if (last.progress().lack() != null) {
      return last.progress().lack() + " on " + last.replica();
    }
    if (!last.progress().ready()) {
      return last.replica()
          + (last.progress().copying() ? " to build the new tables" : " to verify the new tables");
    }
    return own.ready()
        ? "its replicas to compare the new tables"
        : "the lead to pass to a replica that has the new tables";
  }

  private Optional<TreeProgress> answerOf(NodeId peer) {
    return answers.getOrDefault(peer, Optional.empty());
  }

  private String silentPeers() {
    return shard.peers().stream()
        .filter(peer -> answerOf(peer).isEmpty())
        .map(NodeId::name)
        .collect(Collectors.joining(" or "));
  }

  private void ask(NodeId peer) {
    survey
        .progressOf(peer, trees)
        .thenAccept(answer -> {
          asked.remove(peer);
          answers.put(peer, answer);
        });
  }
}
