package io.anabranch.cli;

import io.anabranch.api.Problem;

/** How a command ended. Scripts depend on the numbers. */
final class ExitCode {
  static final int DONE = 0;
  static final int FAILED = 1;
  static final int BAD_USAGE = 2;
  static final int REFUSED = 3;
  static final int DIFFERENT = 4;

  private ExitCode() {}

  static int of(Problem problem) {
    return switch (problem.kind()) {
      case REFUSED -> REFUSED;
      case BAD_REQUEST -> BAD_USAGE;
      case UNAUTHENTICATED, FORBIDDEN, NOT_FOUND, ALREADY_EXISTS, FAILED, UNAVAILABLE -> FAILED;
    };
  }
}
