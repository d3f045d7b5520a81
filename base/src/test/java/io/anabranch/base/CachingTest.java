package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class CachingTest {
  private static final long LARGE = 1L << 30;

  @TempDir Path folder;

  @Test
  void allWorkWritesPastTheCacheAndOnlyLargeWorkReadsPastIt() throws IOException {
    Path sample = Files.writeString(folder.resolve("sample"), "a");
    assertThat(Caching.of(LARGE, sample)).isEqualTo(Caching.DIRECT);
    assertThat(Caching.of(1 << 20, sample)).isEqualTo(Caching.DIRECT_WRITES);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileSystemWithNoWayPastItsCacheStillBuilds() {
    assertThat(Caching.of(LARGE, Path.of("/proc/version"))).isEqualTo(Caching.CACHED);
    assertThat(Caching.of(1 << 20, Path.of("/proc/version"))).isEqualTo(Caching.CACHED);
  }

  @Test
  void aDirectFileHidesNoFailure() {
    assertThatThrownBy(() -> DirectFile.open(folder.resolve("absent"), StandardOpenOption.READ))
        .isInstanceOf(NoSuchFileException.class)
        .hasMessageContaining("absent");
  }
}
