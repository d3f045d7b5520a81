package io.anabranch.base.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuotaTest {
  private static final long MILLISECOND = 1_000_000;

  @TempDir Path root;
  private long now;

  /** Writes take 0.6 of a quota of 1.3 processors, and a task would take one more. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aTaskLeavesWritesTheirPartOfEveryPeriod(int version) throws IOException {
    write("proc/self/cgroup", version == 1 ? "2:cpu,cpuacct:/pod/node\n0::/\n" : "0::/pod/node\n");
    write("sys/fs/cgroup/pod/cpu.max", "130000 100000\n");
    write("sys/fs/cgroup/pod/node/cpu.max", "max 100000\n");
    write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "130000\n");
    write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
    var quota = new Quota(root, () -> now);
    long used = 0;
    long restsUntil = 0;
    for (int period = 0; period < 5; period++) {
      long before = used;
      for (int i = 0; i < 100; i++) {
        boolean works = now >= restsUntil;
        now += MILLISECOND;
        used += MILLISECOND * (works ? 16 : 6) / 10;
        if (version == 1) {
          write("sys/fs/cgroup/cpuacct/cpuacct.usage", used + "\n");
        } else {
          write("sys/fs/cgroup/pod/cpu.stat", "usage_usec " + used / 1000 + "\nuser_usec 1\n");
        }
        restsUntil = works ? now + quota.restOwed().toNanos() : restsUntil;
      }
      assertThat((used - before) / MILLISECOND).isBetween(85L, 125L);
    }
  }

  @Test
  void withoutAQuotaNothingRests() {
    var quota = new Quota(root, () -> now);
    now += 100 * MILLISECOND;
    assertThat(quota.restOwed()).isZero();
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), text);
  }
}
