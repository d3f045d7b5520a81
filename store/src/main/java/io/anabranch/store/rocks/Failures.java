package io.anabranch.store.rocks;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Turns the checked failures of RocksDB and of files into {@link StoreException}. */
public final class Failures {
  /** RocksDB gives a failed read and a failed write one code, and only its words differ. */
  private static final Pattern FAILED_READ = Pattern.compile("While (pread|reading file)");

  private Failures() {}

  /** Work on the disk that gives a result. */
  public interface Call<T> {
    T call() throws RocksDBException, IOException;
  }

  /** Work on the disk. */
  public interface Action {
    void run() throws RocksDBException, IOException;
  }

  public static <T> T call(Call<T> call) {
    try {
      return call.call();
    } catch (RocksDBException e) {
      throw of(e);
    } catch (IOException e) {
      throw new StoreException(kindOfMessage(e), e.toString(), e);
    } catch (UncheckedIOException e) {
      throw new StoreException(kindOfMessage(e), String.valueOf(e.getCause()), e);
    }
  }

  /** Reads from an open file. What the disk cannot give back is as lost as a wrong checksum. */
  public static <T> T read(Path file, Call<T> call) {
    try {
      return call(call);
    } catch (StoreException e) {
      throw e.getCause() instanceof ClosedChannelException
          ? e
          : new StoreException(
              StoreException.Kind.DAMAGED, file + " cannot be read: " + e.getMessage(), e);
    }
  }

  public static void run(Action action) {
    call(() -> {
      action.run();
      return true;
    });
  }

  public static StoreException of(RocksDBException e) {
    Status status = e.getStatus();
    boolean damaged =
        status != null
            && (status.getCode() == Status.Code.Corruption
                || (status.getCode() == Status.Code.IOError
                    && FAILED_READ.matcher(String.valueOf(e.getMessage())).find()));
    return new StoreException(
        damaged ? StoreException.Kind.DAMAGED : kindOfMessage(e),
        String.valueOf(e.getMessage()),
        e);
  }

  public static StoreException damaged(String what) {
    return new StoreException(StoreException.Kind.DAMAGED, what, null);
  }

  /**
   * Returns the error for a reader that outlived its store, as when a Raft snapshot replaced it.
   */
  static SqlException closed() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, "the replica's data was closed during the read");
  }

  private static StoreException.Kind kindOfMessage(Exception e) {
    return String.valueOf(e.getMessage()).contains("No space left")
        ? StoreException.Kind.DISK_FULL
        : StoreException.Kind.INPUT_OUTPUT;
  }
}
