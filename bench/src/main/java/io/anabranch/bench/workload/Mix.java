package io.anabranch.bench.workload;

/**
 * What the load consists of, on this machine.
 *
 * @param skew the exponent of the Zipf distribution of keys
 * @param crossShard the share of writes that are transactions on two accounts
 * @param hotShard how many times each other shard's writes shard 0 gets
 * @param appReads whether each write comes with an application's seven reads
 */
public record Mix(
    double writesPerSecond,
    int connections,
    double skew,
    double crossShard,
    double hotShard,
    int shards,
    boolean appReads) {
  static final double INSERTS = 0.3;
  static final double SIDE_TABLES = 0.05;

  double readsForAWrite() {
    return appReads ? 7 : 0.25;
  }
}
