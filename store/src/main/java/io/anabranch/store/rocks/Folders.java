package io.anabranch.store.rocks;

import com.google.common.io.MoreFiles;
import io.anabranch.base.DurableFiles;
import java.nio.file.Path;
import java.util.List;

/** File operations that fail with {@link io.anabranch.store.StoreException}. */
public final class Folders {
  private Folders() {}

  public static Path create(Path folder) {
    Failures.run(() -> DurableFiles.createFolder(folder));
    return folder;
  }

  public static List<Path> list(Path folder) {
    return Failures.call(() -> MoreFiles.listFiles(folder));
  }

  public static void delete(Path path) {
    Failures.run(() -> DurableFiles.delete(path));
  }

  public static long freeBytes(Path folder) {
    return folder.toFile().getUsableSpace();
  }
}
