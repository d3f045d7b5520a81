package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A block that cannot be read needs a peer, and a failed write only needs another try. */
class FailuresTest {
  @Test
  void aFailedReadIsDamageAndAFailedWriteIsNot() {
    assertThat(kindOf("While pread offset 4096 len 4101: /data/000012.sst: Input/output error"))
        .isEqualTo(StoreException.Kind.DAMAGED);
    assertThat(kindOf("While appending to file: /data/000013.sst: Input/output error"))
        .isEqualTo(StoreException.Kind.INPUT_OUTPUT);
    assertThatThrownBy(() ->
            Failures.read(
                Path.of("000012.sst"),
                () -> {
                  throw new IOException("Input/output error");
                }))
        .matches(StoreException::isDamage);
  }

  private static StoreException.Kind kindOf(String words) {
    var status = new Status(Status.Code.IOError, Status.SubCode.None, words);
    return Failures.of(new RocksDBException(words, status)).kind();
  }
}
