package io.anabranch.checker.faults;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** A node's data folder, and what can befall it. The node must not be running, unless noted. */
final class Disk {
  private static final int FILL_ROUNDS = 5;
  private static final String SIZE = "4G";

  private final Path root;
  private final Path image;
  private final Path copy;

  Disk(Path root) throws IOException {
    this.root = Files.createDirectories(root);
    image = root.resolveSibling(root.getFileName() + ".image");
    copy = root.resolveSibling(root.getFileName() + ".copy");
  }

  Path data() {
    return root.resolve("data");
  }

  /** Makes this a file system of its own, so that it can fill up and lose power. */
  void format() {
    Programs.run(
        "mkfs.ext4",
        "-q",
        "-m",
        "0",
        "-b",
        "4096",
        "-E",
        "lazy_itable_init=1,lazy_journal_init=1",
        image,
        SIZE);
    mount();
  }

  /**
   * Keeps only what had reached the device. The image is copied while unsynced writes are still in
   * the page cache above it, and the copy takes its place.
   */
  void losePower() {
    Path cut = root.resolveSibling(root.getFileName() + ".cut");
    Programs.run("cp", "--sparse=always", image, cut);
    Programs.run("umount", "--lazy", root);
    Programs.run("mv", cut, image);
    mount();
  }

  /** Takes all the free room of a formatted disk, while the node runs. */
  void fill() throws IOException {
    Preconditions.checkState(Files.exists(image), "only a disk of its own may be filled");
    // The node may delete a file just then, so what it frees is taken as well.
    for (int round = 0; round < FILL_ROUNDS; round++) {
      // Asking for the whole disk fails, and keeps what it got.
      Programs.start(
              new ProcessBuilder("fallocate", "-l", SIZE, root.resolve("ballast").toString()))
          .onExit()
          .join();
      if (Files.getFileStore(root).getUsableSpace() < 1 << 20) {
        return;
      }
    }
    throw new IllegalStateException("the disk did not fill");
  }

  void free() throws IOException {
    Files.delete(root.resolve("ballast"));
  }

  void erase() {
    Programs.run("rm", "-rf", data());
  }

  /** Keeps a copy. The node may be paused. */
  void keepCopy() {
    Programs.run("cp", "-a", data(), copy);
  }

  void restoreCopy() {
    erase();
    Programs.run("mv", copy, data());
    Programs.run("sync", "-f", data());
  }

  /** A table file, which stays the same when it is linked or moved, or its disk mounted again. */
  record TableFile(Object inode, FileTime created, long bytes) {}

  /** Lists the table files. The node must be paused. */
  Set<TableFile> tableFiles() throws IOException {
    var found = new HashSet<TableFile>();
    for (Path file : matching("**.sst")) {
      var about = Files.readAttributes(file, BasicFileAttributes.class);
      found.add(
          new TableFile(Files.getAttribute(file, "unix:ino"), about.creationTime(), about.size()));
    }
    return found;
  }

  /** Flips a bit in the written part of each file whose path matches, and returns how many. */
  int damage(String pattern, RandomGenerator random) throws IOException {
    List<Path> files = matching(pattern);
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      int written = bytes.length;
      while (written > 0 && bytes[written - 1] == 0) {
        written--;
      }
      if (written > 0) {
        bytes[random.nextInt(written / 2 + 1)] ^= 1;
      }
      rewrite(file, bytes);
    }
    return files.size();
  }

  /**
   * Flips one bit deep in the largest file whose path matches, where opening it reads nothing.
   * Returns how many files that damaged.
   */
  int damageLargest(String pattern) throws IOException {
    Optional<Path> largest =
        matching(pattern).stream().max(Comparator.comparingLong(file -> file.toFile().length()));
    if (largest.isEmpty()) {
      return 0;
    }
    byte[] bytes = Files.readAllBytes(largest.get());
    bytes[bytes.length / 3] ^= 1;
    rewrite(largest.get(), bytes);
    return 1;
  }

  /**
   * Lists the files whose path matches, apart from those of rehearsals. The node may be running.
   */
  List<Path> matching(String pattern) throws IOException {
    var matcher = root.getFileSystem().getPathMatcher("glob:" + pattern);
    var found = new TreeSet<Path>();
    Files.walkFileTree(
        data(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes about) {
            return folder.equals(data().resolve("scratch"))
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes about) {
            if (matcher.matches(root.relativize(file))) {
              found.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            return e instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, e);
          }
        });
    return List.copyOf(found);
  }

  /** Makes a new file, since a snapshot's files are hard links to the store's. */
  private void rewrite(Path file, byte[] bytes) throws IOException {
    Files.move(Files.write(root.resolve("damaged"), bytes), file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** The long commit interval keeps the journal from syncing what the node did not. */
  private void mount() {
    Programs.run("mount", "-o", "loop,discard,noinit_itable,commit=600", image, root);
  }
}
