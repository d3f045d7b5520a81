package io.anabranch.node;

import com.google.common.hash.Hashing;
import io.anabranch.protocol.control.HealthRequests.Place;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells a node's folder from a copy of it, by what lies outside both. */
final class Whereabouts {
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");
  private static final Path MACHINE_ID = Path.of("/etc/machine-id");

  private Whereabouts() {}

  static Place of(Path folder) throws IOException {
    // The id itself is meant to stay on its machine.
    int machine = Hashing.sha256().hashString(read(MACHINE_ID), StandardCharsets.UTF_8).asInt();
    return new Place(
        "%s on %s (machine %08x)".formatted(folder.toRealPath(), read(HOST_NAME), machine));
  }

  private static String read(Path file) throws IOException {
    return Files.isReadable(file)
        ? Files.readString(file, StandardCharsets.ISO_8859_1).strip()
        : "";
  }
}
