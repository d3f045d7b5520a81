package io.anabranch.store.sst;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.jpountz.lz4.LZ4Factory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The library unpacks itself into the temporary folder, and only a clean exit deletes that copy.
 * Once it is mapped it needs no name, so it is deleted here.
 */
final class Lz4Library {
  private static final Logger LOG = LoggerFactory.getLogger(Lz4Library.class);
  private static final Pattern MAPPED_COPY =
      Pattern.compile("(?m)^[^/\\n]*(/.*/liblz4-java-\\d+\\.so)$");

  private Lz4Library() {}

  static LZ4Factory load() {
    LZ4Factory factory = LZ4Factory.nativeInstance();
    try {
      Matcher copy =
          MAPPED_COPY.matcher(
              new String(Files.readAllBytes(Path.of("/proc/self/maps")), StandardCharsets.UTF_8));
      if (copy.find()) {
        Files.deleteIfExists(Path.of(copy.group(1)));
        Files.deleteIfExists(Path.of(copy.group(1) + ".lck"));
      }
    } catch (IOException e) {
      LOG.debug("The copy of the LZ4 library stays until the process exits", e);
    }
    return factory;
  }
}
