package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.net.Call;
import io.anabranch.net.CallException;
import io.anabranch.net.Envelope;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.net.tcp.TcpTransport;
import io.anabranch.net.tls.Credentials;
import io.anabranch.node.Placement;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Sends every kind of request in the product to a production shard, with the real credentials of a
 * branch node. Only those listed here may get past the check, so a new request is refused by
 * default.
 */
class BranchCredentialTest {
  /** None of these changes a row or a schema. */
  private static final Set<String> FOR_ANY_NODE = Set.of("Locate", "ReadSchema", "ReadPosition");

  private static final Set<String> FOR_MIRRORS =
      Set.of(
          "ReadLog",
          "ReadHistory",
          "LeaseCheckpoint",
          "RenewCheckpoint",
          "ReleaseCheckpoint",
          "InspectFiles",
          "Pin",
          "ReadPinned",
          "Unpin");
  private static final Set<String> WRITES =
      Set.of(
          "Autocommit",
          "Execute",
          "Commit",
          "Lease",
          "Inquire",
          "Conclude",
          "Begin",
          "Arm",
          "Decide",
          "Finish",
          "Cancel",
          "Hold",
          "Mark",
          "PostNotice");

  private enum Verdict {
    ADMITTED,
    REFUSED,
    NOT_SERVED
  }

  private final Scheduler scheduler = new SystemScheduler();
  private final List<JavaClass> requests =
      new ClassFileImporter()
              .withImportOption(new ImportOption.DoNotIncludeTests())
              .importPackages("io.anabranch")
              .stream()
              .filter(type -> type.isRecord() && type.isAssignableTo(Request.class))
              .toList();

  @Test
  void productionAdmitsOnlyReads() throws IOException {
    try (var cluster = TestCluster.start(1, 1)) {
      ClusterConfig config = ClusterConfig.read(cluster.folder().resolve(ClusterConfig.FILE_NAME));
      var asGateway = verdicts(config, "branch-gateway");
      assertThat(asGateway.get(Verdict.REFUSED)).containsAll(WRITES).containsAll(FOR_MIRRORS);
      assertThat(asGateway.get(Verdict.ADMITTED)).isEqualTo(FOR_ANY_NODE);
      var asShard = verdicts(config, "branch-1");
      assertThat(asShard.get(Verdict.REFUSED)).containsAll(WRITES);
      assertThat(asShard.get(Verdict.ADMITTED))
          .isEqualTo(com.google.common.collect.Sets.union(FOR_ANY_NODE, FOR_MIRRORS));
      assertThat(verdicts(config, "production-gateway").get(Verdict.ADMITTED))
          .as("the probe can tell")
          .contains("Autocommit");
      assertThat(config.credentials(config.node("branch-1")).toFile().list())
          .containsExactlyInAnyOrder("ca.pem", "node.pem", "node.key", "monitor.token");
    }
  }

  private Map<Verdict, Set<String>> verdicts(ClusterConfig config, String sender)
      throws IOException {
    var addresses =
        config.nodes().stream()
            .collect(
                Collectors.toMap(
                    node -> new NodeId(node.id()),
                    node -> new AddressBook.Entry(node.host(), node.port(), node.generation())));
    try (var transport =
        new TcpTransport(
            Credentials.read(config.credentials(config.node(sender))),
            new AddressBook(addresses, _ -> {}),
            Placement.of(config),
            scheduler)) {
      return requests.stream()
          .collect(
              Collectors.groupingBy(
                  type -> verdict(transport, type.reflect()),
                  Collectors.mapping(JavaClass::getSimpleName, Collectors.toSet())));
    }
  }

  /** The body is empty, so a request that is admitted fails to decode and does nothing. */
  private Verdict verdict(TcpTransport transport, Class<?> type) {
    var probe = new Envelope(0, Envelope.tagOf(type), Bytes.EMPTY, null);
    var answer =
        Call.start(
            0,
            new ShardRequests.Locate(),
            null,
            (_, call) ->
                transport.carry(
                    new NodeId("production-1"), Lane.CONTROL, probe, call, Duration.ofSeconds(30)));
    return answer
        .handle((_, failure) ->
            switch (failure) {
              case CallException.Refused _ -> Verdict.REFUSED;
              case CallException.NotDelivered e when e.getMessage().contains("does not serve") ->
                  Verdict.NOT_SERVED;
              case null, default -> Verdict.ADMITTED;
            })
        .join();
  }
}
