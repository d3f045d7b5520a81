package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import org.jspecify.annotations.Nullable;

/** The encoded keys from {@code from}, inclusive, up to {@code to}, exclusive; null has no end. */
public record KeyRange(Bytes from, @Nullable Bytes to) {
  public static final KeyRange ALL = new KeyRange(Bytes.EMPTY, null);
}
