package io.anabranch.model;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Inet;
import io.anabranch.model.type.Interval;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import io.anabranch.model.type.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws types, values and rows, with many near the edges of their encodings. */
public final class RandomValues {
  public static final List<Type> TYPES =
      Stream.concat(
              Type.builtIn().stream(),
              Stream.of(
                  new Type(Kind.NUMERIC, 30, 3),
                  new Type(Kind.VARCHAR, 4, -1),
                  new Type(Kind.CHAR, 3, -1),
                  new EnumType(1, "size", List.of())
                      .withNewLabel(0, "small")
                      .withNewLabel(1, "large")
                      .withNewLabel(1, "medium")
                      .withNewLabel(0, "")
                      .asType(),
                  new Type(Kind.TIMESTAMP, 2, -1),
                  Type.INTEGER.array(),
                  Type.NUMERIC.array(),
                  new Type(Kind.CHAR, 3, -1).array(),
                  Type.TEXT.array()))
          .toList();

  private static final int[] LETTERS = {1, 2, ' ', '"', '\\', 'a', 'b', 0xE9, 0xFFFD, 0x1F600};

  private final SplittableRandom random;

  public RandomValues(long seed) {
    random = new SplittableRandom(seed);
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** Returns a layout whose key is its first field. */
  public Layout layout() {
    return new Layout(
        IntStream.rangeClosed(0, 1 + below(8))
            .mapToObj(id -> new Layout.Field(new ColumnId(id), oneOf(TYPES)))
            .toList(),
        List.of(new ColumnId(0)));
  }

  public List<Object> row(Layout layout) {
    return layout.fields().stream()
        .map(field ->
            layout.key().contains(field.id()) ? value(field.type()) : valueOrNull(field.type()))
        .toList();
  }

  public Object valueOrNull(Type type) {
    return below(6) == 0 ? null : value(type);
  }

  public Object value(Type type) {
    Object value =
        switch (type.kind()) {
          case BOOLEAN -> random.nextBoolean();
          case SMALLINT, INTEGER, BIGINT -> bits(type.size() * Byte.SIZE);
          case DATE -> below(20) == 0 ? DateTimes.INFINITY : bits(22);
          case TIMESTAMP, TIMESTAMPTZ -> below(20) == 0 ? DateTimes.NEGATIVE_INFINITY : bits(58);
          case NUMERIC -> decimal();
          case REAL -> (float) floating();
          case DOUBLE -> floating();
          case TEXT, VARCHAR, CHAR, UNKNOWN -> text();
          case BYTEA -> {
            byte[] bytes = new byte[length()];
            for (int i = 0; i < bytes.length; i++) {
              bytes[i] = (byte) (below(4) - 1);
            }
            yield Bytes.wrap(bytes);
          }
          case UUID -> new UUID(bits(64), bits(64));
          case TIME -> random.nextLong(DateTimes.MICROS_PER_DAY + 1);
          case INET -> {
            byte[] address = new byte[random.nextBoolean() ? 4 : 16];
            for (int i = 0; i < address.length; i++) {
              address[i] = (byte) (below(3) == 0 ? bits(8) : 0);
            }
            yield new Inet(Bytes.wrap(address), below(address.length * Byte.SIZE + 1));
          }
          case JSON -> json(2).toString();
          case JSONB -> json(2);
          case ARRAY ->
              new ArrayValue(
                  Stream.generate(() -> valueOrNull(type.scalar())).limit(below(4)).toList(),
                  below(8) == 0 ? below(600) - 300 : 1);
          case ENUM -> oneOf(type.asEnum().labels());
          case INTERVAL -> new Interval((int) bits(8), (int) bits(8), bits(45));
        };
    return Values.fit(type, value, true);
  }

  private long bits(int most) {
    return random.nextLong() >> (Long.SIZE - 1 - below(most));
  }

  private int length() {
    return below(30) == 0 ? below(20_000) : below(4);
  }

  private BigDecimal decimal() {
    return new BigDecimal(
        BigInteger.valueOf(bits(64)).multiply(BigInteger.TEN.pow(below(4))), below(9));
  }

  private double floating() {
    return below(3) == 0
        ? oneOf(
            List.of(
                0.0,
                -0.0,
                Double.NaN,
                Double.POSITIVE_INFINITY,
                Double.NEGATIVE_INFINITY,
                Double.MIN_NORMAL))
        : Math.scalb((double) bits(53), below(120) - 60);
  }

  private String text() {
    int[] points = IntStream.range(0, length()).map(_ -> LETTERS[below(LETTERS.length)]).toArray();
    return new String(points, 0, points.length);
  }

  private Json json(int depth) {
    return switch (below(depth == 0 ? 4 : 6)) {
      case 0 -> new Json.Null();
      case 1 -> new Json.Bool(random.nextBoolean());
      case 2 -> Json.Decimal.of(decimal());
      case 3 -> new Json.Text(text());
      case 4 ->
          new Json.Array(IntStream.range(0, below(3)).mapToObj(_ -> json(depth - 1)).toList());
      default ->
          new Json.Members(
              IntStream.range(0, below(3))
                  .boxed()
                  .collect(
                      Collectors.toMap(_ -> text(), _ -> json(depth - 1), (first, _) -> first)));
    };
  }
}
