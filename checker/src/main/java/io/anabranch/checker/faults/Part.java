package io.anabranch.checker.faults;

import com.google.common.base.Preconditions;
import java.util.List;

/** One of the equal stretches into which a lane's faults are cut, counted from 1. */
public record Part(int number, int of) {
  public Part {
    Preconditions.checkArgument(
        1 <= number && number <= of, "there is no part %s of %s", number, of);
  }

  /** Reads {@code 2/3}. */
  public static Part parse(String text) {
    List<String> numbers = List.of(text.split("/", -1));
    Preconditions.checkArgument(numbers.size() == 2, "expected a part such as 2/3: %s", text);
    return new Part(Integer.parseInt(numbers.getFirst()), Integer.parseInt(numbers.getLast()));
  }

  public <T> List<T> cut(List<T> whole) {
    return whole.subList(whole.size() * (number - 1) / of, whole.size() * number / of);
  }
}
