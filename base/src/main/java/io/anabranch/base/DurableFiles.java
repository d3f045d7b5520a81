package io.anabranch.base;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Objects;

/** Changes to files and folders that survive a loss of power. */
public final class DurableFiles {
  private static final String DRAFT = ".draft";

  private DurableFiles() {}

  /** Replaces a file atomically. Only its owner can read the new one. */
  public static void write(Path file, byte[] content) throws IOException {
    Path draft = Files.createTempFile(parent(file), "." + file.getFileName(), DRAFT);
    try {
      Files.write(draft, content);
      sync(draft);
      move(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /**
   * Like {@link #write}, but returns false and changes nothing if the file exists. A link is what
   * also NFS makes only once.
   */
  public static boolean create(Path file, byte[] content) throws IOException {
    Path draft = Files.createTempFile(parent(file), "." + file.getFileName(), DRAFT);
    try {
      Files.write(draft, content);
      sync(draft);
      Files.createLink(file, draft);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      Files.deleteIfExists(draft);
      // An earlier try may have made the link, and failed here.
      sync(parent(file));
    }
  }

  /** Deletes what crashes left of {@link #write} under a folder, in which nothing writes now. */
  public static void deleteDrafts(Path folder) throws IOException {
    deleteDrafts(folder, Instant.MAX);
  }

  /** Deletes only those that were last written before a time. */
  public static void deleteDrafts(Path folder, Instant before) throws IOException {
    for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(folder.toFile())) {
      if (isDraft(file.toPath()) && Instant.ofEpochMilli(file.lastModified()).isBefore(before)) {
        Files.deleteIfExists(file.toPath());
      }
    }
  }

  public static boolean isDraft(Path file) {
    String name = String.valueOf(file.getFileName());
    return name.startsWith(".") && name.endsWith(DRAFT);
  }

  public static void move(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(parent(to));
  }

  /** Creates a folder and its parents, open to their owner alone. */
  public static void createFolder(Path folder) throws IOException {
    createFolder(folder, DurableFiles::sync);
  }

  interface Sync {
    void of(Path folder) throws IOException;
  }

  static void createFolder(Path folder, Sync sync) throws IOException {
    if (Files.isDirectory(folder)) {
      return;
    }
    createFolder(parent(folder), sync);
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try {
      sync.of(parent(folder));
    } catch (IOException failure) {
      // A repeat would take the folder for a durable one.
      try {
        Files.deleteIfExists(folder);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
  }

  /** Syncs a file's content, or a folder's list of names. */
  public static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Deletes a file or a folder with all in it, if it exists. A crash may undo part of this. */
  public static void delete(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
