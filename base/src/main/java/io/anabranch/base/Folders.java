package io.anabranch.base;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Work on folders, which blocks, and fails with {@link UncheckedIOException}. */
public final class Folders {
  private Folders() {}

  /** Creates a folder as {@link DurableFiles#createFolder} does, and returns it. */
  public static Path create(Path folder) {
    try {
      DurableFiles.createFolder(folder);
      return folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns what a folder holds, by name. */
  public static List<Path> list(Path folder) {
    try {
      return MoreFiles.listFiles(folder).stream().sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes a file or a folder with all in it, if it exists. */
  public static void delete(Path path) {
    try {
      DurableFiles.delete(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the size of all files below a folder, which may be absent. */
  public static long bytes(Path folder) {
    return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(folder.toFile()))
        .filter(File::isFile)
        .mapToLong(File::length)
        .sum();
  }

  public static long freeBytes(Path folder) {
    return folder.toFile().getUsableSpace();
  }
}
