package io.anabranch.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import java.util.List;
import org.junit.jupiter.api.Test;

class SchemaTest {
  /** After a swap, the reply to every statement that was under way holds the whole schema. */
  @Test
  void oneThatArrivesAgainIsNotDecodedAgain() {
    Bytes bytes = Wire.encode(Schema.class, new Schema(7, List.of()));
    Schema first = Wire.decode(Schema.class, bytes);

    assertThat(Wire.decode(Schema.class, bytes)).isSameAs(first);
    assertThat(Wire.decode(Schema.class, Wire.encode(Schema.class, first.withVersion(8))))
        .isEqualTo(first.withVersion(8));
  }
}
