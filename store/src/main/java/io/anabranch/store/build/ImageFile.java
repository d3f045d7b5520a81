package io.anabranch.store.build;

import io.anabranch.base.LargeWork;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Span;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Takes a range's before-images from RocksDB to a task. It needs neither sync nor checksum: it is
 * written anew for each try, and the tally of the scanned rows covers it.
 */
final class ImageFile implements Scan {
  private static final int END = -1;

  private final DataInputStream in;
  private final Span key = new Span();
  private final Span value = new Span();

  private ImageFile(InputStream in) {
    this.in = new DataInputStream(new BufferedInputStream(in));
  }

  static void write(Path file, Scan images, TaskContext context) {
    Failures.run(() -> {
      try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
        while (images.next()) {
          for (Span span : List.of(images.key(), images.value())) {
            out.writeInt(span.length());
            out.write(span.array(), span.from(), span.length());
            context.worked(span.length());
          }
        }
        out.writeInt(END);
      }
    });
  }

  static Scan read(Path file) {
    return new ImageFile(Failures.call(() -> Files.newInputStream(file)));
  }

  @Override
  public boolean next() {
    return Failures.call(() -> fill(key) && fill(value));
  }

  private boolean fill(Span span) throws IOException {
    int length = in.readInt();
    if (length == END) {
      return false;
    }
    LargeWork.expect(length);
    span.set(span.array().length < length ? new byte[length] : span.array(), 0, length);
    in.readFully(span.array(), 0, length);
    return true;
  }

  @Override
  public Span key() {
    return key;
  }

  @Override
  public Span value() {
    return value;
  }

  @Override
  public void close() {
    Failures.run(in::close);
  }
}
