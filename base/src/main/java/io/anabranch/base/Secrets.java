package io.anabranch.base;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files that only their owner may read. */
public final class Secrets {
  private Secrets() {}

  public static void write(Path file, String secret) throws IOException {
    DurableFiles.write(file, secret.getBytes(StandardCharsets.UTF_8));
  }

  /** Refuses a file that others can reach, so that a careless copy is noticed at once. */
  public static String read(Path file) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    if (!PosixFilePermissions.fromString("rwx------").containsAll(permissions)) {
      throw new IOException(
          file + " is a secret, but other users can reach it. Run: chmod 600 " + file);
    }
    return Files.readString(file).strip();
  }
}
