package io.anabranch.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowthSampleTest {
  @Test
  void allRowsOfASampleShareOneBudget() {
    var id = new ColumnId(1);
    var layout = new Layout(List.of(new Layout.Field(id, Type.INTEGER)), List.of(id));
    Expr text =
        Typing.function(
            "repeat",
            List.of(Exprs.constant(Type.TEXT, "a"), new Expr.ColumnRef(Type.INTEGER, id)));
    Translator translator =
        new GrowthSample(() -> 0)
            .translator(
                new RowMapping(layout, layout, List.of(Typing.function("length", List.of(text)))));
    Bytes row = new RowCodec(layout).encode(List.of(2_000_000L));

    assertThat(translator.translate(row).row()).isEqualTo(row);
    assertThatThrownBy(() -> IntStream.range(0, 200).forEach(_ -> translator.translate(row)))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("the sample takes too many steps");
  }
}
