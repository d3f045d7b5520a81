package io.anabranch.backup.archive;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;

/** Names a file by its content, and by the generation that first needed it. */
public record Blob(long generation, Bytes sha256) {
  public static Bytes hash(Bytes content) {
    return Bytes.wrap(Hashing.sha256().hashBytes(content.array()).asBytes());
  }
}
