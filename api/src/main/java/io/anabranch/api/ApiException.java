package io.anabranch.api;

/** A {@link Problem}, thrown. */
public final class ApiException extends RuntimeException {
  private final transient Problem problem;

  public ApiException(Problem problem) {
    super(problem.message());
    this.problem = problem;
  }

  public ApiException(Problem.Kind kind, String message) {
    this(new Problem(kind, message));
  }

  public Problem problem() {
    return problem;
  }
}
