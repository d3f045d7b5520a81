package io.anabranch.store.build;

import io.anabranch.base.Failpoints;
import io.anabranch.store.TreeDef;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Tally;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Reads each of a build's files back from the disk. Most are read as soon as they are written,
 * beside the tasks that make the next ones.
 */
record ReadBack(Build build, BuildFolder folder, TaskRunner runner) {
  /** Reads the files of a task that will hardly be merged again. */
  Product ofOrdered(Product made) {
    return of(made, this::comesInOrder);
  }

  Product ofAll(Product made) {
    return of(made, _ -> true);
  }

  private Product of(Product made, Predicate<Output> wanted) {
    return made.with(
        made.files().stream().map(file -> wanted.test(file.output()) ? read(file) : file).toList());
  }

  /** Reads what is left of a whole build, and compares all with what was computed. */
  void verify(Product whole) {
    List<SortedFile> files = whole.files();
    Product read = whole.with(runner.runAll(files.size(), i -> read(files.get(i))));
    for (int member = 0; member < build.members().size(); member++) {
      for (Output.Kind kind : Output.Kind.values()) {
        Output output = new Output(member, kind);
        Verifier.requireEqual(
            "the built " + build.members().get(member).id(),
            kind == Output.Kind.CANDIDATES ? Tally.ZERO : whole.tally(output),
            read.files(output).stream()
                .map(file -> Objects.requireNonNull(file.readBack()))
                .reduce(Tally.ZERO, Tally::plus));
      }
    }
  }

  private SortedFile read(SortedFile file) {
    if (file.readBack() != null) {
      return file;
    }
    Failpoints.reach("build.file-written");
    SortedFile read = file.withReadBack(tally(file));
    Failpoints.reach("build.piece-read");
    return read;
  }

  Tally tally(SortedFile file) {
    return runner.run(
        new ReadBackTask(
            folder.file(file.name()).toString(), folder.caching(), file.output().slot()));
  }

  private boolean comesInOrder(Output output) {
    return switch (output.kind()) {
      case ROWS, CLAIMS -> true;
      case MISFITS, CANDIDATES -> false;
      case INDEX ->
          build.members().get(output.member()).definition() instanceof TreeDef.Entries index
              && (index.unique() || LeadingColumn.leads(build.layoutOf(index.source()), index));
    };
  }
}
