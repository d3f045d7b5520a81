package io.anabranch.query.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.schema.Schema;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Query;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PlanningCancelTest {
  @Test
  void aJoinLooksForACancelAtEachSharedColumn() {
    var query =
        (Query)
            Parser.parse("SELECT * FROM (VALUES (1, 2, 3)) a NATURAL JOIN (VALUES (1, 2, 3)) b")
                .getFirst()
                .statement();
    var crossed =
        (Query)
            Parser.parse("SELECT * FROM (VALUES (1, 2, 3)) a CROSS JOIN (VALUES (1, 2, 3)) b")
                .getFirst()
                .statement();
    assertThat(checksOf(query)).isGreaterThanOrEqualTo(checksOf(crossed) + 3);
  }

  private static int checksOf(Query query) {
    var checks = new AtomicInteger();
    var _ =
        Binder.checkedBy(
            checks::incrementAndGet,
            () ->
                QueryBinder.bind(
                    query, new Names(SchemaOnly.binding(Schema.EMPTY, 0)).inner(), List.of()));
    return checks.get();
  }
}
