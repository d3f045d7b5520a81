package io.anabranch.shard.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.query.MemoryAccount;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WriteSetTest {
  private final MemoryAccount memory = new MemoryAccount();
  private final WriteSet writes = new WriteSet(memory);

  @AfterEach
  void freeMemory() {
    memory.close();
  }

  @Test
  void aRowsChangeRunsFromItsCommittedValueToItsLast() {
    writes.put(1, change("k", "committed", "first"));
    writes.put(2, change("k", "first", "second"));
    writes.put(2, change("new", null, "brief"));
    writes.put(3, change("new", "brief", null));

    assertThat(writes.changes()).containsExactly(change("k", "committed", "second"));
  }

  @Test
  void undoingBringsBackEarlierVersionsAndTheirMemory() {
    writes.put(1, change("k", null, "first"));
    long used = memory.used();
    writes.put(2, change("k", "first", null));
    writes.put(3, change("other", null, "row"));
    writes.undoAfter(1);

    assertThat(writes.changes()).containsExactly(change("k", null, "first"));
    assertThat(memory.used()).isEqualTo(used);
  }

  @Test
  void whatIsUndoneDuringATranslationIsNotTranslated() {
    writes.put(1, change("kept", null, "row"));
    writes.put(2, change("undone", null, "row"));
    writes.startTranslating();
    writes.undoAfter(1);

    assertThat(writes.nextUntranslated().change()).isEqualTo(change("kept", null, "row"));
    assertThat(writes.nextUntranslated()).isNull();
    assertThat(writes.bytes()).isZero();
  }

  @Test
  void theWriteThatPassesTheLimitIsRefused() {
    Bytes megabyte = Bytes.wrap(new byte[1 << 20]);
    for (int i = 0; i < 63; i++) {
      writes.put(1, new RowChange(new TableId(1), Bytes.utf8("" + i), null, megabyte));
    }

    assertThatThrownBy(
            () -> writes.put(1, new RowChange(new TableId(1), Bytes.utf8("last"), null, megabyte)))
        .hasMessageContaining("at most 64 MB");
    assertThat(writes.changes().size()).isEqualTo(63);
  }

  private static RowChange change(String key, String before, String after) {
    return new RowChange(
        new TableId(1),
        Bytes.utf8(key),
        before == null ? null : Bytes.utf8(before),
        after == null ? null : Bytes.utf8(after));
  }
}
