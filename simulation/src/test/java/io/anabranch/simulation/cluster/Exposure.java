package io.anabranch.simulation.cluster;

/** What befalls production's own nodes in a run. The other nodes meet every fault. */
enum Exposure {
  /** Nothing excuses a slow or failed write. */
  NONE,
  /** Its leaders keep handing over, which may cost time and no transaction. */
  HANDOVERS,
  ALL
}
