package io.anabranch.shard.txn;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.IndexId;
import io.anabranch.shard.query.OwnRows;
import io.anabranch.shard.role.TableReader;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommittedRowsTest {
  private final NavigableMap<Bytes, Bytes> table = new TreeMap<>();
  private int reads;
  private boolean hides;
  private final TableReader reader = new MapReader();
  private final CommittedRows rows = new CommittedRows(reader);

  @Test
  void ascendingKeysAreAnsweredByFewReadsAndDuplicatesAreFound() {
    table.put(key(500), key(500));
    rows.expectManyNewKeys();

    assertThat(IntStream.range(0, 1000).filter(n -> rows.get(key(n)) != null)).containsExactly(500);
    assertThat(reads).isLessThan(5);
  }

  @Test
  void aGapIsForgottenAfterACommit() {
    rows.expectManyNewKeys();
    assertThat(rows.get(key(1))).isNull();
    table.put(key(2), key(2));
    rows.readFrom(reader, 1);

    assertThat(rows.get(key(2))).isEqualTo(key(2));
  }

  @Test
  void aTableThatHidesManyRowsIsNotSoughtThrough() {
    hides = true;
    rows.expectManyNewKeys();
    IntStream.range(0, 100).forEach(n -> assertThat(rows.get(key(n))).isNull());
    assertThat(reads).isEqualTo(100);
  }

  private static Bytes key(int number) {
    return Bytes.utf8("%05d".formatted(number));
  }

  private final class MapReader implements TableReader {
    @Override
    public boolean seeksSlowly() {
      return hides;
    }

    @Override
    public Bytes get(Bytes key) {
      reads++;
      return table.get(key);
    }

    @Override
    public RowCursor scan(KeyRange range, boolean reverse) {
      reads++;
      Iterator<Map.Entry<Bytes, Bytes>> entries =
          OwnRows.within(table, range).entrySet().iterator();
      return new RowCursor() {
        private Map.Entry<Bytes, Bytes> entry;

        @Override
        public boolean next() {
          entry = entries.hasNext() ? entries.next() : null;
          return entry != null;
        }

        @Override
        public Bytes key() {
          return entry.getKey();
        }

        @Override
        public Bytes value() {
          return entry.getValue();
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public RowCursor scanIndex(IndexId index, KeyRange range, boolean reverse) {
      throw new AssertionError("no indexes");
    }
  }
}
