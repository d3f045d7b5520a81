package io.anabranch.base;

import java.nio.file.Files;
import java.nio.file.Path;

public final class Knobs {
  private static volatile String on = "";

  static {
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        try {
          on = Files.readString(Path.of("/work/team/scratch/peak/knobs"));
          Thread.sleep(300);
        } catch (Exception e) {
          return;
        }
      }
    });
  }

  public static boolean on(String name) {
    return on.contains(name);
  }
}
