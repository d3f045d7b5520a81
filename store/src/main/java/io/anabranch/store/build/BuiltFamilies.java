package io.anabranch.store.build;

import io.anabranch.store.rocks.Families;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The new column families of one build: one for each large member, and one for all the rest. */
final class BuiltFamilies implements AutoCloseable {
  private final Families families;
  private final TaskRunner runner;
  private final List<Long> byMember = new ArrayList<>();
  private @Nullable Long common;

  BuiltFamilies(Families families, TaskRunner runner) {
    this.families = families;
    this.runner = runner;
  }

  /** Gives each of a build's members its family, and returns the files that go into each family. */
  Map<Long, List<SortedFile>> create(int members, Product product) {
    for (int member = 0; member < members; member++) {
      byMember.add(isLarge(member, product) ? newFamily() : common());
    }
    return product.files().stream()
        .collect(Collectors.groupingBy(file -> of(file.output().member())));
  }

  long of(int member) {
    return byMember.get(member);
  }

  private boolean isLarge(int member, Product product) {
    return Stream.of(Output.Kind.ROWS, Output.Kind.INDEX)
        .map(kind -> new Output(member, kind))
        .anyMatch(output ->
            runner
                .workers()
                .largeness()
                .deservesFamily(
                    product.tally(output).count(), bytes(product.files(output)), families.count()));
  }

  private static long bytes(List<SortedFile> files) {
    return files.stream()
        .flatMap(file -> file.marks().stream())
        .mapToLong(SortedFile.Mark::bytes)
        .sum();
  }

  private long common() {
    if (common == null) {
      common = newFamily();
    }
    return common;
  }

  private long newFamily() {
    return runner.chore(families::create);
  }

  /** Leaves the families to the sweeper, unless the build now uses them. */
  @Override
  public void close() {
    byMember.forEach(families::settle);
  }
}
