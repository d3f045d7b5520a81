package io.anabranch.branching.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogRunTest {
  @Test
  void theSlicesOfAnEntryAddUpToItsRun() {
    Bytes entry = Bytes.utf8("an entry of some length");
    var joined = new ByteArrayOutputStream();
    for (int from = 0, whole = LogRun.lengthOf(entry); from < whole; from += 10) {
      joined.writeBytes(LogRun.sliceOf(entry, from, Math.min(whole, from + 10)).bytes().array());
    }
    assertThat(joined.toByteArray())
        .isEqualTo(LogRun.of(List.of(new LogEntry(entry))).bytes().array());
  }
}
