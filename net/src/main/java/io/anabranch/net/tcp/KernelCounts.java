package io.anabranch.net.tcp;

import com.google.common.base.Splitter;
import io.anabranch.net.Packets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads what Linux has counted of the machine's TCP packets. Elsewhere none counts as lost. */
final class KernelCounts {
  /**
   * The count of packets that were sent again would also rise for a peer that is gone, or that is
   * slow to acknowledge. These rise only when a peer says that it lacks one.
   */
  private static final List<String> RECOVERIES = List.of("TCPSackRecovery", "TCPLossProbeRecovery");

  private KernelCounts() {}

  static Packets read(Path netstat) {
    try {
      List<List<String>> namesAndCounts =
          Files.readAllLines(netstat).stream()
              .filter(line -> line.startsWith("TcpExt:"))
              .map(Splitter.on(' ')::splitToList)
              .toList();
      return new Packets(
          count(namesAndCounts, "TCPOrigDataSent"),
          RECOVERIES.stream().mapToLong(name -> count(namesAndCounts, name)).sum());
    } catch (IOException | NumberFormatException | IndexOutOfBoundsException _) {
      return Packets.NONE;
    }
  }

  private static long count(List<List<String>> namesAndCounts, String name) {
    return Long.parseLong(namesAndCounts.get(1).get(namesAndCounts.get(0).indexOf(name)));
  }
}
