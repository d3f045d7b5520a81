package io.anabranch.store.build;

import io.anabranch.store.tree.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What tasks made.
 *
 * @param tallies of the entries as they were computed, before any sort or file could lose one
 * @param consumed of the entries that were read to make them
 */
record Product(
    List<SortedFile> files, Map<Output, Tally> tallies, Tally consumed, long consumedBytes) {
  static Product sum(List<Product> parts) {
    List<SortedFile> files = new ArrayList<>();
    Map<Output, Tally> tallies = new HashMap<>();
    Tally consumed = Tally.ZERO;
    long bytes = 0;
    for (Product part : parts) {
      files.addAll(part.files);
      part.tallies.forEach((output, tally) -> tallies.merge(output, tally, Tally::plus));
      consumed = consumed.plus(part.consumed);
      bytes += part.consumedBytes;
    }
    return new Product(files, tallies, consumed, bytes);
  }

  Product with(List<SortedFile> others) {
    return new Product(others, tallies, consumed, consumedBytes);
  }

  Product unread() {
    return with(files.stream().map(file -> file.withReadBack(null)).toList());
  }

  Tally tally(Output output) {
    return tallies.getOrDefault(output, Tally.ZERO);
  }

  List<SortedFile> files(Output output) {
    return files.stream().filter(file -> file.output().equals(output)).toList();
  }
}
