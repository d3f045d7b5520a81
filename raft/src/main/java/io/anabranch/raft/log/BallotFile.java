package io.anabranch.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the ballot in two slots written in turn, so a torn write or a full disk loses nothing. */
final class BallotFile implements java.io.Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(BallotFile.class);
  private static final String NAME = "ballot";
  private static final String DRAFT = "ballot.draft";
  private static final int SLOT_BYTES = 4096;

  record Slot(long serial, Ballot ballot) {}

  private final Disk.File file;
  private Slot newest = new Slot(0, Ballot.BLANK);

  BallotFile(Disk disk) throws IOException {
    ByteBuffer slots = ByteBuffer.allocate(2 * SLOT_BYTES);
    boolean readable = true;
    try (Disk.File old = disk.open(NAME)) {
      for (int offset = 0; offset <= SLOT_BYTES; offset += SLOT_BYTES) {
        readable &= copySlot(old, offset, slots);
        Slot slot = Frames.read(Slot.class, slots.slice(offset, SLOT_BYTES));
        if (slot != null && slot.serial() > newest.serial()) {
          newest = slot;
        }
      }
    }
    // Writing it again covers a sync that failed before the restart, as in Segment.recover.
    file = disk.open(readable ? NAME : DRAFT);
    file.write(0, slots);
    file.sync();
    if (!readable) {
      disk.rename(DRAFT, NAME);
      disk.syncFolder();
    }
  }

  /** A slot that is lost makes the ballot an old one, which the restart gate allows for. */
  private static boolean copySlot(Disk.File file, int offset, ByteBuffer slots) {
    try {
      int length = Math.clamp(file.size() - offset, 0, SLOT_BYTES);
      if (length > 0) {
        slots.slice(offset, length).put(file.read(offset, length));
      }
      return true;
    } catch (IOException e) {
      LOG.warn("A slot of the ballot cannot be read, so the file is replaced: {}", e.toString());
      return false;
    }
  }

  Ballot ballot() {
    return newest.ballot();
  }

  void save(Ballot ballot) throws IOException {
    var slot = new Slot(newest.serial() + 1, ballot);
    file.write(slot.serial() % 2 * SLOT_BYTES, Frames.write(Slot.class, slot, SLOT_BYTES));
    file.sync();
    newest = slot;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
