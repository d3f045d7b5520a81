package io.anabranch.net.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.NodeId;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AddressBookTest {
  private static final NodeId NODE = new NodeId("production-2");

  @Test
  void onlyJoiningTheClusterMovesANodeWithinItsGeneration() {
    var drained = new AddressBook.Entry("old", 1, 2);
    var added = new AddressBook.Entry("new", 1, 2);
    var book = new AddressBook(Map.of(NODE, drained), Map.of(NODE, 2), _ -> {});

    book.learn(NODE, added);
    assertThat(book.find(NODE)).contains(drained);
    book.admitAnew(NODE, added);
    book.admitAnew(NODE, new AddressBook.Entry("replaced", 1, 1));

    assertThat(book.find(NODE)).contains(added);
    assertThat(book.nodes()).containsExactly(NODE);
  }
}
