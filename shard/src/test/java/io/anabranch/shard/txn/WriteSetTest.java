package io.anabranch.shard.txn;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.query.TableRules;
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
    writes.put(1, change("k", "committed", "first"), 1);
    writes.put(2, change("k", "first", "second"), 1);
    writes.put(2, change("new", null, "brief"), 1);
    writes.put(3, change("new", "brief", null), 1);

    assertThat(writes.changes()).containsExactly(change("k", "committed", "second"));
  }

  @Test
  void undoingBringsBackEarlierVersionsAndTheirMemory() {
    writes.put(1, change("k", null, "first"), 1);
    long used = memory.used();
    writes.put(2, change("k", "first", null), 1);
    writes.put(3, change("other", null, "row"), 1);
    writes.undoAfter(1);

    assertThat(writes.changes()).containsExactly(change("k", null, "first"));
    assertThat(memory.used()).isEqualTo(used);
  }

  @Test
  void uniqueValuesAreCountedUntilTheyAreUndone() {
    var value = new TableRules.UniqueValue(new IndexId(1), Bytes.utf8("x".repeat(1000)));
    writes.took(1, value, Bytes.utf8("kept"));
    writes.took(2, value, Bytes.utf8("undone"));
    assertThat(memory.used()).isEqualTo(2000);

    writes.undoAfter(1);
    assertThat(writes.takersOf(value)).containsExactly(Bytes.utf8("kept"));
    assertThat(memory.used()).isEqualTo(1000);

    writes.clear();
    assertThat(memory.used()).isZero();
  }

  @Test
  void whatIsUndoneDuringATranslationIsNotTranslated() {
    writes.put(1, change("kept", null, "row"), 1);
    writes.put(2, change("undone", null, "row"), 1);
    writes.startTranslating();
    writes.undoAfter(1);

    assertThat(writes.nextUntranslated().change()).isEqualTo(change("kept", null, "row"));
    assertThat(writes.nextUntranslated()).isNull();
    assertThat(writes.bytes()).isZero();
  }

  @Test
  void aWriteCostsItsTreesAndBothItsImages() {
    writes.put(1, change("k", "x".repeat(5120), null), 13);
    assertThat(writes.cost()).isEqualTo(13 + 20);
    assertThat(memory.used()).isGreaterThan(5120);
  }

  @Test
  void writesThatATranslationMadeOutOfOrderAreUndoneByTheirSteps() {
    writes.put(3, change("a", null, "late"), 1);
    writes.put(1, change("b", null, "early"), 1);
    writes.undoAfter(2);
    assertThat(writes.changes()).containsExactly(change("b", null, "early"));
    assertThat(writes.cost()).isEqualTo(1);
  }

  private static RowChange change(String key, String before, String after) {
    return new RowChange(
        new TableId(1),
        Bytes.utf8(key),
        before == null ? null : Bytes.utf8(before),
        after == null ? null : Bytes.utf8(after));
  }
}
