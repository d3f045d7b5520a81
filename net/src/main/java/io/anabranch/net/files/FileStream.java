package io.anabranch.net.files;

import io.anabranch.base.Caching;
import io.anabranch.base.DirectFile;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.base.worker.WorkerTask;
import io.anabranch.net.CallException;
import io.anabranch.net.tcp.Dial;
import io.anabranch.net.tcp.Line;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one large, awaited file on a connection of its own, through one reused array. It makes
 * one try: a failure leaves what has arrived, from which {@link FolderFetch} goes on by ordinary
 * calls.
 */
record FileStream(Dial dial, int group, String id, FileManifest.Entry file, Caching caching)
    implements WorkerTask<FileStream.Outcome> {
  /** Whole pages, and short of the size at which the lender's collector sets an array apart. */
  private static final int PIECE_BYTES = 62 * DirectFile.PAGE_BYTES;

  private static final int PIECES_IN_FLIGHT = 8;
  private static final int PIECES_IN_A_REPORT = 4;
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Without a failure, the file is whole and synced. */
  record Outcome(@Nullable String failure) {}

  @Override
  public Class<Outcome> resultType() {
    return Outcome.class;
  }

  @Override
  public Outcome run(TaskContext context) {
    Path path = context.folder().resolve(file.name());
    try (Line line = Line.open(dial, PATIENCE);
        var draft = new Draft(path, caching)) {
      receive(line, draft, context);
      draft.finish(file.bytes());
      return new Outcome(null);
    } catch (IOException | CallException | FileTransfer.SourceGoneException e) {
      return new Outcome(e.toString());
    }
  }

  private void receive(Line line, Draft draft, TaskContext context) throws IOException {
    var array = new byte[PIECE_BYTES + Integer.BYTES];
    Map<Long, Chunks.Read> inFlight = new HashMap<>();
    long asked = 0;
    long held = 0;
    for (int pieces = 1; held < file.bytes(); pieces++) {
      while (asked < file.bytes() && inFlight.size() < PIECES_IN_FLIGHT) {
        int length = (int) Math.min(PIECE_BYTES, file.bytes() - asked);
        var read = new Chunks.Read(id, file.name(), asked, length, null, true);
        line.ask(asked, group, read);
        inFlight.put(asked, read);
        asked += length;
      }
      Line.Answer answer = line.receive(array);
      Chunks.Read read = inFlight.remove(answer.id());
      if (read == null) {
        throw new IOException("it sent a piece that was not asked for");
      }
      ByteBuffer piece = read.pieceOf(ByteBuffer.wrap(array, 0, answer.length()));
      draft.write(read.offset(), piece);
      held += read.length();
      context.worked(read.length());
      if (pieces % PIECES_IN_A_REPORT == 0) {
        context.report(0, held);
      }
    }
  }
}
