package io.anabranch.backup.store;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Named objects that are written whole. Names have {@code /} between their parts. Methods block,
 * may run on any thread, and fail with {@link IOException} if the store does.
 */
public interface ObjectStore {
  /** Writes or replaces an object atomically, and returns once that is durable. */
  void put(String name, byte[] content) throws IOException;

  /** Like {@link #put}, but returns false and changes nothing if the name is taken. */
  boolean create(String name, byte[] content) throws IOException;

  Optional<byte[]> get(String name) throws IOException;

  /**
   * Gives, in any order, the names that begin with a prefix. Its last part may have only digits and
   * dashes.
   */
  void list(String prefix, Consumer<String> names) throws IOException;

  /** Removes an object, if it exists. */
  void delete(String name) throws IOException;

  /**
   * Frees what the store still keeps of some deleted or replaced objects, if it keeps anything.
   * Present objects stay.
   */
  default void eraseVersions(String prefix, Predicate<String> names) throws IOException {}

  /** Removes what writes that ended long ago in a crash have left, if they leave anything. */
  default void deleteDrafts() throws IOException {}

  boolean isEmpty() throws IOException;

  /** Returns whether it may look empty while it is away, as a bare mount point does. */
  default boolean vanishesSilently() {
    return false;
  }
}
