package io.anabranch.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentsTest {
  private final Scheduler system = new SystemScheduler();

  /** Does background work at once, so that no deletion is still under way when files are read. */
  private final Scheduler scheduler =
      Reflection.newProxy(
          Scheduler.class,
          (_, method, arguments) ->
              method.getName().equals("offload")
                  ? CompletableFuture.completedFuture(((Supplier<?>) arguments[0]).get())
                  : method.invoke(system, arguments));

  @TempDir Path folder;

  private Segments open(long applied, boolean hasPeers) throws IOException {
    return new Segments(new FolderDisk(folder), scheduler, 4096, applied, hasPeers);
  }

  private void close(Segments segments) throws IOException {
    segments.quiet().join();
    segments.close();
  }

  /** Opens the log, writes each list in one go, and closes it. */
  private void write(List<List<String>> writes) throws IOException {
    Segments segments = open(0, true);
    segments.quiet().join();
    for (List<String> texts : writes) {
      assertThat(
              segments.append(
                  texts.stream()
                      .map(text -> new Entry(1, Entry.Kind.COMMAND, Bytes.utf8(text)))
                      .toList()))
          .isEqualTo(texts.size());
    }
    close(segments);
  }

  private void spoil(String text) throws IOException {
    for (String name : new FolderDisk(folder).list()) {
      if (name.endsWith(".segment") && Files.size(folder.resolve(name)) == 4096) {
        String content = Files.readString(folder.resolve(name), StandardCharsets.ISO_8859_1);
        Files.writeString(
            folder.resolve(name),
            content.replace(text, text.toUpperCase(Locale.ROOT)),
            StandardCharsets.ISO_8859_1);
      }
    }
  }

  private EntryTerms recover(long applied, boolean hasPeers) throws IOException {
    Segments segments = open(applied, hasPeers);
    EntryTerms terms = segments.terms();
    close(segments);
    return terms;
  }

  @Test
  void aSupersededSegmentIsGoneDurablyBeforeTheLogGoesOn() throws IOException {
    var real = new FolderDisk(folder);
    var durable = new ArrayList<String>();
    Disk watched =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) -> {
              if (method.getName().equals("syncFolder")) {
                durable.clear();
                durable.addAll(real.list());
              }
              return method.invoke(real, arguments);
            });
    var segments = new Segments(watched, scheduler, 4096, 0, true);
    while (segments.extents().size() < 3) {
      assertThat(
              segments.append(
                  List.of(new Entry(1, Entry.Kind.COMMAND, Bytes.utf8("x".repeat(1000))))))
          .isOne();
    }

    segments.startAfter(new Position(1, 1));

    assertThat(durable).filteredOn(name -> name.endsWith(".segment")).hasSize(2);
    close(segments);
  }

  @Test
  void aSegmentThatTheDiskCannotReadCountsAsDamaged() throws IOException {
    write(List.of(List.of("first")));
    var real = new FolderDisk(folder);
    Disk failing =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) ->
                method.getName().equals("open")
                    ? unreadable(real.open((String) arguments[0]))
                    : method.invoke(real, arguments));
    assertThatThrownBy(() -> new Segments(failing, scheduler, 4096, 0, false))
        .hasMessageContaining("damaged");
    var segments = new Segments(failing, scheduler, 4096, 0, true);
    assertThat(segments.terms().lastIndex()).isZero();
    close(segments);
  }

  private static Disk.File unreadable(Disk.File file) {
    return Reflection.newProxy(
        Disk.File.class,
        (_, method, arguments) -> {
          if (method.getName().equals("read")) {
            throw new IOException("Input/output error");
          }
          return method.invoke(file, arguments);
        });
  }

  @Test
  void tornLastWriteIsDroppedEvenIfItsEndSurvived() throws IOException {
    write(List.of(List.of("first"), List.of("second", "third")));
    spoil("second");
    assertThat(recover(0, false).lastIndex()).isEqualTo(1);
    write(List.of(List.of("latest")));
    assertThat(recover(0, false).lastIndex()).isEqualTo(2);
  }

  @Test
  void damageIsRefusedAloneAndCutOffAmongPeers() throws IOException {
    write(List.of(List.of("first"), List.of("second"), List.of("third")));
    spoil("second");
    assertThatThrownBy(() -> open(0, false)).hasMessageContaining("damaged");
    assertThat(recover(0, true).lastIndex()).isEqualTo(1);
  }

  @Test
  void droppedSuffixStaysGoneWhenItsSuccessorIsDamaged() throws IOException {
    write(List.of(List.of("kept"), List.of("dropped")));
    List<String> older = new FolderDisk(folder).list();
    Segments segments = open(0, true);
    segments.startAfter(segments.terms().at(1));
    close(segments);
    String newest =
        new FolderDisk(folder)
            .list().stream().filter(name -> name.endsWith(".segment")).toList().getLast();
    assertThat(older).doesNotContain(newest);
    Files.write(folder.resolve(newest), new byte[64]);
    assertThat(recover(0, true).lastIndex()).isEqualTo(1);
  }

  @Test
  void damageBehindTheStateCostsOnlyOldEntries() throws IOException {
    write(List.of(List.of("first"), List.of("second")));
    write(List.of(List.of("third")));
    spoil("first");
    EntryTerms terms = recover(2, false);
    assertThat(terms.baseIndex()).isEqualTo(2);
    assertThat(terms.lastIndex()).isEqualTo(3);
  }
}
