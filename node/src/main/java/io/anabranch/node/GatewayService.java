package io.anabranch.node;

import java.io.IOException;
/** A gateway. */
final class GatewayService {
  private GatewayService() {}
  static Service start(NodeRuntime node) throws IOException { return ShardService.start(node); }
}
