package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.RecordedZones;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IndexZonesTest {
  private static final Expr NOON =
      Exprs.constant(
          Type.TIMESTAMPTZ, TextFormat.parse(Type.TIMESTAMPTZ, "2024-05-01 12:00", Zone.UTC));

  @Test
  void recordedRulesAreTheJdksOwn() {
    Bytes stored = Wire.encode(RecordedZones.class, RecordedZones.ofAll());
    assertThat(stored.length()).isLessThan(40_000);
    RecordedZones all = Wire.decode(RecordedZones.class, stored);
    assertThat(all.areCurrent()).isTrue();
    long first = Instant.parse("1840-01-01T00:00:00Z").getEpochSecond();
    long step = Duration.ofDays(41).plusMinutes(67).toSeconds();
    long[] times = LongStream.range(0, 2200).map(n -> first + n * step).toArray();
    for (RecordedZones.Region region : all.regions()) {
      for (String name : region.names()) {
        Zone today = TimeZones.ofClock(name);
        assertThat(offsets(all.asRecorded(name, today), times))
            .as(name)
            .isEqualTo(offsets(today, times));
      }
    }
  }

  @Test
  void anIndexMatchesAQueryWhileItsRulesAreCurrent() {
    Expr query = inZone("Asia/Tokyo");
    Expr recorded = IndexZones.record(query);
    assertThat(recorded).isNotEqualTo(query);
    assertThat(IndexZones.withoutCurrent(recorded)).isEqualTo(query);
    assertThat(IndexZones.record(inZone("UTC"))).isEqualTo(inZone("UTC"));
  }

  @Test
  void anIndexWithOtherRulesKeepsItsValuesAndMatchesNoQuery() {
    var dubai = RecordedZones.of("Asia/Dubai").orElseThrow().regions().getFirst().rules();
    var earlier = RecordedZones.of(List.of(new RecordedZones.Region(List.of("asia/tokyo"), dubai)));
    Expr.Call query = inZone("Asia/Tokyo");
    Expr stored = Exprs.rewrite(query.withZones(earlier), node -> node);
    assertThat(value(stored)).isEqualTo(value(inZone("Asia/Dubai"))).isNotEqualTo(value(query));
    assertThat(IndexZones.withoutCurrent(stored)).isNotEqualTo(query);
    assertThat(IndexZones.withoutAny(stored)).isEqualTo(query);
  }

  @Test
  void recordedRulesCountAmongTheConstantsOfAChange() {
    Expr byColumn =
        Typing.function("timezone", List.of(new Expr.ColumnRef(Type.TEXT, new ColumnId(1)), NOON));
    new ConstantBudget()
        .run(() -> IntStream.range(0, 100).forEach(_ -> IndexZones.record(byColumn)));
    assertThatThrownBy(() ->
            new ConstantBudget()
                .run(() -> IntStream.range(0, 1000).forEach(_ -> IndexZones.record(byColumn))))
        .hasMessageContaining("take more than 8 MB");
  }

  private static Expr.Call inZone(String name) {
    return (Expr.Call) Typing.function("timezone", List.of(Exprs.literal(name), NOON));
  }

  private static Object value(Expr expr) {
    return Objects.requireNonNull(Evaluator.constant(expr, List.of(), Environment.DEFAULT));
  }

  private static long[] offsets(Zone zone, long[] times) {
    return LongStream.of(times)
        .flatMap(time -> LongStream.of(zone.offsetAt(time), zone.offsetOfReading(time)))
        .toArray();
  }
}
