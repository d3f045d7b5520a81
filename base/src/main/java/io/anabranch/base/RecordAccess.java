package io.anabranch.base;

import org.jspecify.annotations.Nullable;

/**
 * Takes the records of one class apart and makes them. It is public only so that the classes which
 * {@link RecordAccessors} writes can implement it from any package.
 */
public interface RecordAccess {
  @Nullable Object[] fields(Object record);

  Object make(@Nullable Object[] fields);
}
