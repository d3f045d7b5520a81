package io.anabranch.backup.store;

import io.anabranch.base.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Objects as files, which only their owner can read. */
record FolderStore(Path root) implements ObjectStore {
  private static final Duration LONGEST_WRITE = Duration.ofHours(1);

  @Override
  public void put(String name, byte[] content) throws IOException {
    DurableFiles.write(prepare(name), content);
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return DurableFiles.create(prepare(name), content);
  }

  private Path prepare(String name) throws IOException {
    Path file = root.resolve(name);
    DurableFiles.createFolder(Objects.requireNonNull(file.getParent()));
    return file;
  }

  @Override
  public Optional<byte[]> get(String name) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(root.resolve(name)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public void list(String prefix, Consumer<String> names) throws IOException {
    // A name with a dot in front is a write that has not finished.
    String folder = prefix.substring(0, prefix.lastIndexOf('/') + 1);
    String glob = folder.equals(prefix) ? "[!.]*" : prefix.substring(folder.length()) + "*";
    try (DirectoryStream<Path> children = Files.newDirectoryStream(root.resolve(folder), glob)) {
      for (Path child : children) {
        if (isFolder(child)) {
          list(folder + child.getFileName() + "/", names);
        } else {
          names.accept(folder + child.getFileName());
        }
      }
    } catch (NoSuchFileException _) {
      // Nothing has that prefix.
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  /** {@link Files#isDirectory} would take a failure for a no. */
  private static boolean isFolder(Path listed) throws IOException {
    try {
      return Files.readAttributes(listed, BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public boolean vanishesSilently() {
    return true;
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = root.resolve(name);
    Files.deleteIfExists(file);
    try {
      Files.deleteIfExists(Objects.requireNonNull(file.getParent()));
    } catch (DirectoryNotEmptyException _) {
      // The folder goes with its last file.
    }
  }

  /** The folder's own time is from the same clock as its files'. */
  @Override
  public void deleteDrafts() throws IOException {
    DurableFiles.deleteDrafts(
        root, Files.getLastModifiedTime(root).toInstant().minus(LONGEST_WRITE));
  }

  @Override
  public boolean isEmpty() throws IOException {
    try (Stream<Path> children = Files.list(root)) {
      return children.allMatch(DurableFiles::isDraft);
    } catch (NoSuchFileException _) {
      return true;
    }
  }
}
