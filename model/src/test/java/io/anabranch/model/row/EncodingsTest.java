package io.anabranch.model.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.model.RandomValues;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Properties of rows, keys and index entries, on values drawn from the repetition's number. */
class EncodingsTest {
  private static final int DRAWS = 300;

  @RepeatedTest(10)
  void valuesSurviveEveryFormat(RepetitionInfo repetition) {
    RandomValues random = new RandomValues(repetition.getCurrentRepetition());
    Zone zone = TimeZones.ofSession("Europe/Amsterdam");
    for (int i = 0; i < DRAWS; i++) {
      Layout layout = random.layout();
      List<Object> row = random.row(layout);
      RowCodec codec = new RowCodec(layout);
      assertThat(codec.decode(codec.encode(row))).isEqualTo(row);
      assertThat(codec.key(codec.encode(row)))
          .isEqualTo(codec.keyCodec().encode(row.subList(0, 1)));
      Type type = layout.fields().getFirst().type();
      assertThat(TextFormat.parse(type, TextFormat.format(type, row.getFirst(), zone), zone))
          .isEqualTo(row.getFirst());
      assertThat(BinaryFormat.parse(type, BinaryFormat.format(type, row.getFirst())))
          .isEqualTo(row.getFirst());
    }
  }

  @RepeatedTest(10)
  void entriesSortAsTheirValuesAndDecode(RepetitionInfo repetition) {
    RandomValues random = new RandomValues(repetition.getCurrentRepetition());
    for (int i = 0; i < DRAWS; i++) {
      Layout layout = random.layout();
      RowCodec rows = new RowCodec(layout);
      List<Index.Part> parts =
          layout.fields().stream()
              .skip(1)
              .map(field ->
                  new Index.Part(
                      new Expr.ColumnRef(field.type(), field.id()),
                      random.below(2) == 0,
                      random.below(2) == 0))
              .toList();
      List<Object> first = random.row(layout);
      List<Object> second = new ArrayList<>(random.row(layout));
      Collections.copy(second, first.subList(0, random.below(first.size() + 1)));
      List<Object> values = first.subList(1, first.size());
      List<Object> others = second.subList(1, second.size());
      KeyCodec codec = KeyCodec.forIndex(parts);
      assertThat(Integer.signum(codec.encode(values).compareTo(codec.encode(others))))
          .isEqualTo(order(parts, values, others));

      Bytes key = rows.key(rows.encode(first));
      EntryEncoder encoder = new EntryEncoder(layout, parts, null);
      EntryEncoder.Entry entry = encoder.encode(key, rows.encode(first));
      assertThat(entry.prefix()).isEqualTo(codec.encode(values));
      assertThat(entry.hasNull())
          .isEqualTo(values.contains(null))
          .isEqualTo(encoder.hasNull(entry.bytes().array(), 0));
      assertThat(encoder.rowKey(entry.bytes())).isEqualTo(key);
      assertThat(order(parts, codec.decode(entry.bytes()), values)).isZero();
    }
  }

  private static int order(List<Index.Part> parts, List<Object> left, List<Object> right) {
    int order = 0;
    for (int i = 0; i < parts.size() && order == 0; i++) {
      Index.Part part = parts.get(i);
      Comparator<Object> ascending = (a, b) -> Values.compare(part.value().type(), a, b);
      Comparator<Object> directed = part.descending() ? ascending.reversed() : ascending;
      order =
          (part.nullsFirst() ? Comparator.nullsFirst(directed) : Comparator.nullsLast(directed))
              .compare(left.get(i), right.get(i));
    }
    return Integer.signum(order);
  }

  @RepeatedTest(10)
  void rangesHoldExactlyTheValuesBetweenTheirBounds(RepetitionInfo repetition) {
    RandomValues random = new RandomValues(repetition.getCurrentRepetition());
    for (int i = 0; i < DRAWS * 10; i++) {
      Type type = random.oneOf(RandomValues.TYPES);
      Index.Part part =
          new Index.Part(Exprs.constant(type, null), random.below(2) == 0, random.below(2) == 0);
      KeyCodec codec = KeyCodec.forIndex(List.of(part, part, part));
      List<Object> pool =
          Arrays.asList(random.value(type), random.value(type), random.value(type), null);
      KeyCodec.Bound lower = bound(random, pool);
      KeyCodec.Bound upper = bound(random, pool);
      List<Object> prefix = Collections.singletonList(random.oneOf(pool));
      List<Object> values =
          Arrays.asList(random.oneOf(pool), random.oneOf(pool), random.oneOf(pool));
      boolean prefixed = order(List.of(part), prefix, values) == 0;
      boolean between =
          values.get(1) != null
              && isBeyond(type, values.get(1), lower, 1)
              && isBeyond(type, values.get(1), upper, -1);
      assertThat(holds(codec.prefix(prefix), codec.encode(values))).isEqualTo(prefixed);
      assertThat(holds(codec.range(prefix, lower, upper), codec.encode(values)))
          .isEqualTo(prefixed && between);
    }
  }

  private static KeyCodec.Bound bound(RandomValues random, List<Object> pool) {
    Object value = random.oneOf(pool);
    return value == null ? null : new KeyCodec.Bound(value, random.below(2) == 0);
  }

  private static boolean isBeyond(Type type, Object value, KeyCodec.Bound bound, int direction) {
    return bound == null
        || direction * Integer.signum(Values.compare(type, value, bound.value()))
            >= (bound.inclusive() ? 0 : 1);
  }

  private static boolean holds(KeyRange range, Bytes key) {
    return range.from().compareTo(key) <= 0
        && (range.to() == null || key.compareTo(range.to()) < 0);
  }

  @Test
  void storedBytesDoNotChangeBetweenReleases() {
    RowCodec codec =
        new RowCodec(
            new Layout(
                List.of(
                    new Layout.Field(new ColumnId(1), Type.INTEGER),
                    new Layout.Field(new ColumnId(2), Type.TEXT),
                    new Layout.Field(new ColumnId(3), Type.DATE)),
                List.of(new ColumnId(1), new ColumnId(2))));
    Bytes row = codec.encode(Arrays.asList(300L, "ab", null));
    assertThat(row).hasToString("01" + "03012c" + "036162" + "00");
    assertThat(codec.key(row)).hasToString("82012c" + "40616200");
    assertThatThrownBy(() -> codec.decode(Bytes.wrap(Arrays.copyOf(row.array(), 5))))
        .hasMessage("a stored row does not match its layout");
  }

  @Test
  void shardsAreEvenAndIgnoreAnIntegersWidth() {
    int[] counts = new int[48];
    for (long account = 0; account < 96_000; account++) {
      int shard = Sharding.shardOf(Type.INTEGER, account, counts.length);
      assertThat(Sharding.shardOf(Type.BIGINT, account, counts.length)).isEqualTo(shard);
      counts[shard]++;
    }
    assertThat(Arrays.stream(counts)).allSatisfy(count -> assertThat(count).isBetween(1800, 2200));
  }
}
