package io.anabranch.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Keeps the ballot in two slots written in turn, so a torn write or a full disk loses nothing. */
final class BallotFile implements java.io.Closeable {
  private static final int SLOT_BYTES = 4096;

  record Slot(long serial, Ballot ballot) {}

  private final Disk.File file;
  private Slot newest = new Slot(0, Ballot.BLANK);

  BallotFile(Disk disk) throws IOException {
    file = disk.open("ballot");
    if (file.size() < 2 * SLOT_BYTES) {
      file.write(file.size(), ByteBuffer.allocate(2 * SLOT_BYTES - (int) file.size()));
    }
    // Writing it again covers a sync that failed before the restart, as in Segment.recover.
    file.write(0, file.read(0, 2 * SLOT_BYTES));
    file.sync();
    for (int offset = 0; offset <= SLOT_BYTES; offset += SLOT_BYTES) {
      Slot slot = Frames.read(Slot.class, file.read(offset, SLOT_BYTES));
      if (slot != null && slot.serial() > newest.serial()) {
        newest = slot;
      }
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
