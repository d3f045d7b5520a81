package io.anabranch.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The folder that holds a log. A simulation replaces it with one that loses unsynced writes. */
public interface Disk {
  /** An open file. */
  interface File extends java.io.Closeable {
    long size() throws IOException;

    /** Reads exactly {@code length} bytes. */
    ByteBuffer read(long offset, int length) throws IOException;

    void write(long offset, ByteBuffer data) throws IOException;

    void sync() throws IOException;
  }

  /** Returns the names of the files, in order. */
  List<String> list() throws IOException;

  /** Opens a file, and creates it if need be. */
  File open(String name) throws IOException;

  void rename(String from, String to) throws IOException;

  /** Deletes a file if it exists. */
  void delete(String name) throws IOException;

  /** Makes creations, renames and deletions durable. */
  void syncFolder() throws IOException;
}
