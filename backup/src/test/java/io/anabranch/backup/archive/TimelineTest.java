package io.anabranch.backup.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.backup.drive.Coverage;
import io.anabranch.backup.store.Location;
import io.anabranch.base.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which moment a time means, with clocks that jump, gaps and lost files. */
class TimelineTest {
  @TempDir Path folder;
  private long indexes;
  private long position;

  @Test
  void aClockThatJumpsEitherWayHidesNoOtherMoment() {
    add(1, 100, 101);
    add(1, 9000, 102);
    add(1, 103, 5);
    add(1, 104, 105);
    add(1, 6, 106);

    for (long time = 100; time <= 106; time++) {
      assertThat(at(time).time()).isEqualTo(Instant.ofEpochSecond(time));
    }
    assertThat(Timeline.read(archive()).latest().point().time())
        .isEqualTo(Instant.ofEpochSecond(106));
  }

  @Test
  void aTimeOutsideOrInAGapIsRefused() {
    add(1, 10, 20);
    add(1, 30, 40);
    add(2, 70, 80);

    assertThat(at(29).time()).isEqualTo(Instant.ofEpochSecond(20));
    assertThat(at(40).time()).isEqualTo(Instant.ofEpochSecond(40));
    assertThatThrownBy(() -> at(9)).hasMessage("the backup begins at 1970-01-01T00:00:10Z");
    assertThatThrownBy(() -> at(41))
        .hasMessage("the backup has a gap from 1970-01-01T00:00:40Z to 1970-01-01T00:01:10Z");
    assertThatThrownBy(() -> at(81)).hasMessage("the backup ends at 1970-01-01T00:01:20Z");
  }

  @Test
  void aLongSpellWithoutMomentsIsAGapIfItHadWrites() {
    add(1, 10, 11);
    add(1, 50, 51);
    position++;
    add(1, 90, 91);
    assertThat(at(49).time()).isEqualTo(Instant.ofEpochSecond(11));
    assertThat(at(55).time()).isEqualTo(Instant.ofEpochSecond(51));
    assertThatThrownBy(() -> at(89)).hasMessageContaining("has a gap from 1970-01-01T00:00:51Z");
    assertThat(Coverage.read(archive()).orElseThrow().earliest())
        .isEqualTo(Instant.ofEpochSecond(90));
  }

  @Test
  void aTimeThatAClockShowedTwiceMeansTheFirst() {
    add(1, 10, 14);
    add(1, 18, 22);
    add(1, 11, 15);
    add(1, 19, 23);
    assertThat(at(12).time()).isEqualTo(Instant.ofEpochSecond(10));
    assertThat(at(15).time()).isEqualTo(Instant.ofEpochSecond(14));
  }

  @Test
  void aLostIndexIsNotPassedOver() throws IOException {
    add(1, 10, 20);
    Files.delete(folder.resolve(add(1, 30, 40).name()));
    add(1, 50, 60);

    assertThatThrownBy(() -> at(35)).hasMessageContaining("moments/*/0000000002-* is missing");
  }

  @Test
  void aLateNoteOfTheEndsBringsNoExpiredIndexBack() throws IOException {
    IndexFile expired = add(1, 10, 11);
    byte[] note = Files.readAllBytes(folder.resolve(Names.LATEST));
    List<IndexFile> kept = List.of(add(2, 12, 13), add(2, 14, 15));
    Files.delete(folder.resolve(expired.name()));

    Files.write(folder.resolve(Names.LATEST), note);

    assertThat(Timeline.read(archive()).files()).isEqualTo(kept);
  }

  @Test
  void packedNamesComeBackInOrderAndOnce() {
    var random = new Random(1);
    List<IndexFile> files = new ArrayList<>();
    for (long number = 1; number < 5000; number += 1 + random.nextInt(3)) {
      long time = number % 100 == 0 ? random.nextLong(Long.MAX_VALUE) : 2000 * number;
      files.add(new IndexFile(random.nextLong(Long.MAX_VALUE), number, 7, time, time + 1));
    }
    List<IndexFile> twice = new ArrayList<>(files);
    twice.addAll(files);
    Collections.shuffle(twice, random);
    var packed = new IndexList.Builder();
    twice.forEach(packed::add);

    assertThat(packed.build()).isEqualTo(files);
    assertThat(packed.build().reversed()).isEqualTo(files.reversed());
  }

  private Index.Point at(long seconds) {
    return Timeline.read(archive()).at(Instant.ofEpochSecond(seconds)).point();
  }

  private IndexFile add(long run, long... seconds) {
    var none = new Blob(run, Bytes.EMPTY);
    var index =
        new Index(
            Duration.ZERO,
            List.of(),
            Arrays.stream(seconds)
                .mapToObj(time ->
                    new Index.Point(
                        time, Instant.ofEpochSecond(time), List.of(position), 0, none, none))
                .toList(),
            null);
    IndexFile file = IndexFile.of(run, ++indexes, run, index);
    archive().put(file, index, file);
    return file;
  }

  private Archive archive() {
    return Archive.at(Location.parse(folder.toString()));
  }
}
