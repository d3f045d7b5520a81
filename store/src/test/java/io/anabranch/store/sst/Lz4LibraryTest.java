package io.anabranch.store.sst;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class Lz4LibraryTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void aKilledProcessWouldLeaveNoCopyBehind() throws IOException {
    assertThat(Format.LZ4.fastCompressor().compress(new byte[1000])).hasSizeLessThan(100);
    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(line -> line.contains("liblz4-java"))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("(deleted)"));
  }
}
