package io.anabranch.net;

import io.anabranch.base.worker.Worker;
import io.anabranch.net.tcp.Dial;

/** How a node's worker reaches a peer by itself, for bulk data that the node need not see. */
public record WorkerRoute(Worker worker, Dial dial) {}
