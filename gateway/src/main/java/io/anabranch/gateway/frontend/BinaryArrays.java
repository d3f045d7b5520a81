package io.anabranch.gateway.frontend;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.Zone;
import io.anabranch.query.run.ArrayText;
import io.anabranch.query.run.CatalogType;
import java.util.List;
import java.util.Objects;

/** Writes the arrays of the system catalogs in the protocol's binary format. */
final class BinaryArrays {
  private BinaryArrays() {}

  static byte[] format(CatalogType.Array type, String text, Zone zone) {
    ArrayText array = ArrayText.parse(text);
    List<Object> values = array.values(type.element(), zone);
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeInt(values.isEmpty() ? 0 : 1);
    out.writeInt(values.stream().anyMatch(Objects::isNull) ? 1 : 0);
    out.writeInt(type.elementOid());
    if (!values.isEmpty()) {
      out.writeInt(values.size());
      out.writeInt(array.firstIndex());
    }
    for (Object value : values) {
      if (value == null) {
        out.writeInt(-1);
      } else {
        byte[] bytes = BinaryFormat.format(type.element(), value);
        out.writeInt(bytes.length);
        out.write(bytes);
      }
    }
    return out.toByteArray();
  }
}
