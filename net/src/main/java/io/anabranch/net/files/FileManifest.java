package io.anabranch.net.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files of one flat folder that no longer changes.
 *
 * @param id names this content: two folders with one id hold the same bytes
 */
public record FileManifest(String id, List<Entry> files) {
  /** One file. Its name cannot lead out of the folder. */
  public record Entry(String name, long bytes) {
    public Entry {
      requirePlainName(name);
    }
  }

  /** Lists a folder, without reading its files. */
  public static FileManifest of(String id, Path folder) {
    try (Stream<Path> listing = Files.list(folder)) {
      var files = new ArrayList<Entry>();
      for (Path file : listing.sorted().toList()) {
        files.add(new Entry(file.getFileName().toString(), Files.size(file)));
      }
      return new FileManifest(id, List.copyOf(files));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public long totalBytes() {
    return files.stream().mapToLong(Entry::bytes).sum();
  }

  static void requirePlainName(String name) {
    if (name.isEmpty() || name.contains("/") || name.equals(".") || name.equals("..")) {
      throw new IllegalArgumentException("not a file name: " + name);
    }
  }
}
