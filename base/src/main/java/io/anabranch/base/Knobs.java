package io.anabranch.base;

import java.nio.file.*;
import java.util.*;

public final class Knobs {
  public static volatile long gather, quick, lend, gap, a, b;

  static {
    String f = System.getProperty("knobs");
    if (f != null) Thread.ofPlatform().daemon().name("knobs").start(() -> {
      while (true) try {
        var p = new Properties();
        try (var in = Files.newInputStream(Path.of(f))) { p.load(in); } catch (java.io.IOException e) {}
        gather = 1000 * Long.parseLong(p.getProperty("gather", "0"));
        quick = Long.parseLong(p.getProperty("quick", "0"));
        lend = Long.parseLong(p.getProperty("lend", "0"));
        gap = 1000 * Long.parseLong(p.getProperty("gap", "0"));
        a = Long.parseLong(p.getProperty("a", "0"));
        b = Long.parseLong(p.getProperty("b", "0"));
        Thread.sleep(1000);
      } catch (Exception e) {}
    });
  }
}
