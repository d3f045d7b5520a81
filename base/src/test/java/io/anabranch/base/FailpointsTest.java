package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailpointsTest {
  @Test
  void onlyAMarkedBuildObeysTheVariable(@TempDir Path jars) throws IOException {
    assertThat(Failpoints.fromFolder("points", null)).isNull();
    assertThat(Failpoints.fromFolder("points", jars.toString())).isNull();

    Files.createFile(jars.resolve(Failpoints.MARK));
    assertThat(Failpoints.fromFolder("points", jars.toString())).isNotNull();
    assertThat(Failpoints.fromFolder(null, jars.toString())).isNull();
  }
}
