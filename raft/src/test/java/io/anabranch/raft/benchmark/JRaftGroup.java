package io.anabranch.raft.benchmark;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.raft.RaftException;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.raft.StateMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * SOFAJRaft behind {@link RaftGroup}, to compare costs. It has no snapshots, stalls, fragments or
 * restart gate, and uses JRaft's own unauthenticated server, on loopback.
 */
final class JRaftGroup<R> extends StateMachineAdapter implements RaftGroup<R> {
  private record Proposal<R>(CompletableFuture<R> result) implements Closure {
    @Override
    public void run(Status status) {
      result.completeExceptionally(
          new RaftException(RaftException.Reason.OUTCOME_UNKNOWN, status.toString()));
    }
  }

  private final Loop loop;
  private final StateMachine<R> machine;
  private final RaftGroupService service;
  private final Node node;

  JRaftGroup(Path folder, int self, List<Integer> ports, Loop loop, StateMachine<R> machine)
      throws IOException {
    this.loop = loop;
    this.machine = machine;
    var peers = ports.stream().map(port -> new PeerId("127.0.0.1", port)).toList();
    var options = new NodeOptions();
    options.setFsm(this);
    options.setInitialConf(new Configuration(peers));
    options.setLogUri(Files.createDirectories(folder.resolve("log")).toString());
    options.setRaftMetaUri(folder.resolve("meta").toString());
    options.setElectionTimeoutMs(250);
    options.setSnapshotIntervalSecs(0);
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedTimerPool(true);
    var raft = options.getRaftOptions();
    raft.setSync(true);
    raft.setSyncMeta(true);
    raft.setEnableLogEntryChecksum(true);
    raft.setMaxElectionDelayMs(150);
    raft.setElectionHeartbeatFactor(5);
    raft.setDisruptorBufferSize(4096);
    var server =
        new com.alipay.sofa.jraft.rpc.impl.BoltRpcServer(
            new com.alipay.remoting.rpc.RpcServer("127.0.0.1", ports.get(self), true));
    com.alipay.sofa.jraft.util.RpcFactoryHelper.rpcFactory().ensurePipeline();
    RaftRpcServerFactory.addRaftRequestProcessors(server);
    service = new RaftGroupService("group", peers.get(self), options, server);
    node = service.start();
  }

  @Override
  @SuppressWarnings("unchecked") // Every closure is one that propose made.
  public void onApply(Iterator entries) {
    var commands = new ArrayList<StateMachine.Command>();
    var proposals = new ArrayList<Proposal<R>>();
    for (; entries.hasNext(); entries.next()) {
      var data = new byte[entries.getData().remaining()];
      entries.getData().duplicate().get(data);
      commands.add(
          new StateMachine.Command(entries.getIndex(), entries.getTerm(), Bytes.wrap(data)));
      proposals.add((Proposal<R>) entries.done());
    }
    loop.execute(() -> {
      List<R> results = machine.apply(commands);
      for (int i = 0; i < results.size(); i++) {
        if (proposals.get(i) != null) {
          proposals.get(i).result().complete(results.get(i));
        }
      }
    });
  }

  @Override
  public void onLeaderStart(long term) {
    loop.execute(() -> machine.startLeading(term));
  }

  @Override
  public void onLeaderStop(Status status) {
    loop.execute(machine::stopLeading);
  }

  @Override
  public CompletableFuture<R> propose(long term, Bytes command) {
    var result = new CompletableFuture<R>();
    node.apply(new Task(ByteBuffer.wrap(command.array()), new Proposal<>(result), term));
    return result;
  }

  @Override
  public CompletableFuture<Void> readBarrier(long term) {
    var barrier = new CompletableFuture<Void>();
    node.readIndex(
        new byte[0],
        new ReadIndexClosure() {
          @Override
          public void run(Status status, long index, byte[] context) {
            loop.execute(
                status.isOk()
                    ? () -> barrier.complete(null)
                    : () ->
                        barrier.completeExceptionally(
                            new RaftException(RaftException.Reason.NOT_LEADER, status.toString())));
          }
        });
    return barrier;
  }

  @Override
  public CompletableFuture<Void> handOver() {
    node.transferLeadershipTo(PeerId.ANY_PEER);
    return CompletableFuture.runAsync(
        () -> {}, CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS));
  }

  @Override
  public void resume() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void refetch(String reason) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void overrideGate() {
    throw new UnsupportedOperationException();
  }

  @Override
  public RaftStatus status() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    handOver().join();
    service.shutdown();
  }
}
