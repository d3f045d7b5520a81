package io.anabranch.node;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Loads and initializes a role's classes before it serves. Otherwise the first writes after a
 * restart or a failover, and the first swap, would wait for them.
 */
final class Preloader {
  private Preloader() {}

  /** Must end before another thread uses these classes, or their initializers could deadlock. */
  static void load(String... modules) {
    List<String> prefixes =
        Stream.of(modules).map(module -> "io.anabranch." + module + ".").toList();
    try {
      for (var type : ClassPath.from(Preloader.class.getClassLoader()).getAllClasses()) {
        if (prefixes.stream().anyMatch(type.getName()::startsWith)) {
          Class.forName(type.getName());
        }
      }

    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException("the installation is damaged", e);
    }
  }
}
