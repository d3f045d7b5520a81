package io.anabranch.net.tcp;

import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;

/** A peer and a lane, which have one connection from each end. */
record Route(NodeId peer, Lane lane) {}
