package io.anabranch.gateway.introspect;

import com.google.common.collect.Maps;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.type.Type;
import io.anabranch.query.bind.Listing;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.RowSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The functions that give a position for each shard. */
public final class PositionFunctions {
  private static final List<ResultColumn> COLUMNS =
      List.of(new ResultColumn("shard", Type.INTEGER), new ResultColumn("position", Type.BIGINT));

  private PositionFunctions() {}

  public static Optional<Listing> find(String name) {
    return switch (name) {
      case "anabranch_positions" ->
          of(session -> {
            List<Long> positions = session.positions();
            return Maps.toMap(IntStream.range(0, positions.size()).iterator(), positions::get);
          });
      case "anabranch_last_commit" -> of(session -> session.work().lastCommit());
      default -> Optional.empty();
    };
  }

  private static Optional<Listing> of(Function<Session, Map<Integer, Long>> positions) {
    return Optional.of(
        new Listing(
            COLUMNS,
            execution ->
                RowSource.of(
                    positions.apply(Exchange.of(execution).session()).entrySet().stream()
                        .map(entry -> List.<Object>of((long) entry.getKey(), entry.getValue()))
                        .toList())));
  }
}
