package io.anabranch.base;

import java.nio.file.Files;
import java.nio.file.Path;

/** Switches of an experiment: files in the folder that ANABRANCH_TRIAL names. */
public final class Trial {
  private static final String FOLDER = System.getenv().getOrDefault("ANABRANCH_TRIAL", "");

  private Trial() {}

  public static boolean has(String name) {
    return !FOLDER.isEmpty() && Files.exists(Path.of(FOLDER, name));
  }
}
