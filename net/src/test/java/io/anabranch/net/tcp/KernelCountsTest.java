package io.anabranch.net.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.Packets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelCountsTest {
  @TempDir Path folder;

  @Test
  void countsRecoveriesAndNotTimeouts() throws IOException {
    Path netstat =
        Files.writeString(
            folder.resolve("netstat"),
            """
            TcpExt: TCPSackRecovery TCPTimeouts TCPLossProbes TCPLossProbeRecovery TCPOrigDataSent
            TcpExt: 20 700 900 3 5000
            IpExt: InNoRoutes
            IpExt: 4
            """);
    assertThat(KernelCounts.read(netstat)).isEqualTo(new Packets(5000, 23));
  }

  @Test
  void aSystemThatDoesNotSayLosesNothing() throws IOException {
    Path netstat = folder.resolve("netstat");
    assertThat(KernelCounts.read(netstat)).isEqualTo(Packets.NONE);
    Files.writeString(netstat, "TcpExt: TCPTimeouts\nTcpExt: 7\n");
    assertThat(KernelCounts.read(netstat)).isEqualTo(Packets.NONE);
  }
}
