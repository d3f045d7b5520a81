package io.anabranch.bench.report;

import io.anabranch.api.Json;

/** A command's result, which is printed as text or as JSON. */
public interface Printable {
  String text();

  default int exitCode() {
    return 0;
  }

  /** Prints the result, and returns the exit code. */
  default int print(boolean json) {
    System.out.print(json ? Json.write(this) + "\n" : text());
    return exitCode();
  }
}
