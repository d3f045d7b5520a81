package io.anabranch.bench.peers;

import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Some of this machine's cores, as taskset lists them, or all of them if the list is empty. */
public record Cores(String list) {
  public static final Cores ALL = new Cores("");

  private static final int ATTEMPTS = 5;
  private static final String RANGE = "\\d{1,4}(-\\d{1,4})?";

  public Cores {
    if (!list.isEmpty() && !list.matches(RANGE + "(," + RANGE + ")*")) {
      throw new ApiException(
          Problem.Kind.BAD_REQUEST, "'" + list + "' is not a list of cores, such as 0-7");
    }
  }

  public int count() {
    return list.isEmpty()
        ? Runtime.getRuntime().availableProcessors()
        : (int) Stream.of(list.split(",")).flatMapToInt(Cores::members).distinct().count();
  }

  private static IntStream members(String range) {
    List<Integer> ends = Stream.of(range.split("-")).map(Integer::valueOf).toList();
    return IntStream.rangeClosed(ends.getFirst(), ends.getLast());
  }

  /** Moves this process here, and with it the processes that it starts from now on. */
  public void enter() {
    if (list.isEmpty()) {
      return;
    }
    String pid = Long.toString(ProcessHandle.current().pid());
    for (int attempt = 1; ; attempt++) {
      try {
        Programs.run(new ProcessBuilder("taskset", "-a", "-p", "-c", list, pid));
        return;
      } catch (ApiException e) {
        // taskset gives up if one of our threads ends while it goes through them.
        if (attempt == ATTEMPTS) {
          throw e;
        }
      }
    }
  }
}
