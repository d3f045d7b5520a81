package io.anabranch.gateway.statements;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.base.WireException;
import io.anabranch.protocol.control.TrafficRequests.Scans;
import io.anabranch.protocol.control.TrafficRequests.Totals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the statistics across a restart. A gateway serves on without them, or without its disk. */
final class StatementsFile {
  private static final Logger LOG = LoggerFactory.getLogger(StatementsFile.class);

  record Content(long sinceMillis, long forgotten, List<Entry> entries, Scans scans) {}

  record Entry(String user, Shape shape, Totals totals) {}

  private record Sealed(Bytes content, int checksum) {
    static Sealed of(Bytes content) {
      return new Sealed(content, Hashing.crc32c().hashBytes(content.array()).asInt());
    }
  }

  private final Path path;
  private int savedChecksum;
  private boolean failing;

  StatementsFile(Path path) {
    this.path = path;
  }

  Optional<Content> read() {
    try {
      if (Files.exists(path)) {
        Sealed sealed = Wire.decode(Sealed.class, Bytes.wrap(Files.readAllBytes(path)));
        if (!sealed.equals(Sealed.of(sealed.content()))) {
          throw new IOException("its checksum is wrong");
        }
        return Optional.of(Wire.decode(Content.class, sealed.content()));
      }
    } catch (IOException | WireException e) {
      LOG.warn("Going on without {}: {}", path, e.toString());
    }
    return Optional.empty();
  }

  /** Writes the content unless the file has it, and returns its length. */
  synchronized int save(Content content) {
    Sealed sealed = Sealed.of(Wire.encode(Content.class, content));
    try {
      if (sealed.checksum() != savedChecksum) {
        DurableFiles.write(path, Wire.encode(Sealed.class, sealed).array());
        savedChecksum = sealed.checksum();
        failing = false;
      }
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Could not save {}: {}", path, e.toString());
      }
      failing = true;
    }
    return sealed.content().length();
  }
}
