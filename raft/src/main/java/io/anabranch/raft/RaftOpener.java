package io.anabranch.raft;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Transport;

/** Opens replicas. A node passes {@code Raft::open}; a simulation gives each a disk of its own. */
public interface RaftOpener {
  <R> RaftGroup<R> open(
      RaftConfig config,
      Transport transport,
      Scheduler scheduler,
      Loop loop,
      StateMachine<R> machine);
}
