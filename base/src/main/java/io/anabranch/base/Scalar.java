package io.anabranch.base;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The codecs of the commonest fields. They are one class, so a record calls them directly. */
enum Scalar implements Codec {
  BOOLEAN,
  INT,
  LONG,
  BYTES;

  @Override
  public void write(WireOutput out, @Nullable Object value) {
    Objects.requireNonNull(value);
    switch (this) {
      case BOOLEAN -> out.unsigned((Boolean) value ? 1 : 0);
      case INT -> out.signed((Integer) value);
      case LONG -> out.signed((Long) value);
      case BYTES -> out.run(((Bytes) value).array());
    }
  }

  @Override
  public Object read(WireInput in) {
    return switch (this) {
      case BOOLEAN -> Boolean.valueOf(in.flag());
      case INT -> Integer.valueOf((int) in.signed(Integer.MIN_VALUE, Integer.MAX_VALUE));
      case LONG -> Long.valueOf(in.signed());
      case BYTES -> Bytes.wrap(in.run());
    };
  }
}
