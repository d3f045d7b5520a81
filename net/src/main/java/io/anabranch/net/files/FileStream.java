package io.anabranch.net.files;

import io.anabranch.base.budget.Priority;
import io.anabranch.net.tcp.Line;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Fetches one large file on a line of its own. It makes one try: a failure leaves what has arrived,
 * from which {@link FolderFetch} goes on by ordinary calls.
 */
record FileStream(int group, String id, FileManifest.Entry file, Supplier<Priority> priority) {
  private static final int PIECES_IN_FLIGHT = 4;

  /** Tells the listener the size of each piece that it has written. Blocks. */
  void receive(Line line, Draft draft, IntConsumer written) throws IOException {
    Map<Long, Chunks.Read> inFlight = new HashMap<>();
    long asked = 0;
    while (asked < file.bytes() || !inFlight.isEmpty()) {
      while (asked < file.bytes() && inFlight.size() < PIECES_IN_FLIGHT) {
        int length = (int) Math.min(Chunks.BYTES, file.bytes() - asked);
        var read =
            new Chunks.Read(
                id, file.name(), asked, length, null, priority.get() == Priority.AWAITED);
        line.ask(asked, group, read);
        inFlight.put(asked, read);
        asked += length;
      }
      Line.Answer answer = line.receive();
      Chunks.Read read = inFlight.remove(answer.id());
      if (read == null) {
        throw new IOException("it sent a piece that was not asked for");
      }
      draft.write(read.offset(), read.pieceOf(answer.body()));
      written.accept(read.length());
    }
  }
}
