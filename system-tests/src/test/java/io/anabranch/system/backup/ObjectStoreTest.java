package io.anabranch.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.backup.store.Location;
import io.anabranch.backup.store.ObjectStore;
import io.anabranch.backup.store.S3Store;
import io.anabranch.base.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both kinds of store keep one contract. */
class ObjectStoreTest {
  /** More than S3 lists in one answer. */
  private static final int OBJECTS = 1010;

  @TempDir Path folder;

  @Test
  void aFolder() throws IOException {
    check(Location.parse(folder + "/new").open());
  }

  @Test
  void aBucket() throws IOException {
    try (var s3 = new S3Server(folder)) {
      check(
          new S3Store((Location.S3) Location.parse(s3.location("backups")), S3Server.CREDENTIALS));
    }
  }

  private static void requireOneWinner(ObjectStore store, String name) throws IOException {
    List<Future<Boolean>> tries;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      tries =
          IntStream.range(0, 8)
              .mapToObj(
                  writer -> threads.submit(() -> store.create(name, new byte[] {(byte) writer})))
              .toList();
    }
    assertThat(IntStream.range(0, 8).filter(writer -> tries.get(writer).resultNow()))
        .containsExactly((int) store.get(name).orElseThrow()[0]);
  }

  private static void check(ObjectStore store) throws IOException {
    assertThat(store.isEmpty()).isTrue();
    assertThat(store.get("a/0/0")).isEmpty();
    for (String emptied : List.of("1/old", "2/old", "3/old")) {
      store.put(emptied, new byte[] {1});
      store.delete(emptied);
    }
    store.put("theirs/file", new byte[] {1});
    assertThat(store.isEmpty()).isFalse();
    List<String> names = IntStream.range(0, OBJECTS).mapToObj(n -> "a/" + n % 3 + "/" + n).toList();
    for (String name : names) {
      store.put(name, Bytes.utf8(name).array());
    }
    store.put("ab", new byte[] {1});
    store.put("ab", new byte[] {2});
    assertThat(store.create("ab", new byte[] {3})).isFalse();
    for (int race = 0; race < 20; race++) {
      requireOneWinner(store, "turns/" + race);
    }
    store.delete("a/0/0");
    store.delete("a/0/0");

    List<String> listed = new ArrayList<>();
    store.list("a/", listed::add);
    store.list("absent/", listed::add);
    assertThat(listed).containsExactlyInAnyOrderElementsOf(names.subList(1, OBJECTS));
    listed.clear();
    store.list("a/1/100", listed::add);
    assertThat(listed)
        .containsExactlyInAnyOrder("a/1/100", "a/1/1000", "a/1/1003", "a/1/1006", "a/1/1009");
    assertThat(store.get("ab").orElseThrow()).containsExactly(2);
    assertThat(store.isEmpty()).isFalse();
  }
}
