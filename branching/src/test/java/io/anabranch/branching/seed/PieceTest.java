package io.anabranch.branching.seed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Folders;
import io.anabranch.net.files.FileManifest;
import io.anabranch.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PieceTest {
  @TempDir Path folder;

  @Test
  void theFilesThatAnEarlierReleaseLeftOfOtherPiecesAreDeleted() throws IOException {
    Path own = Files.writeString(folder.resolve("CURRENT"), "the head's");
    Piece head = pieceOfPresentFiles();
    Files.writeString(folder.resolve("000012.sst"), "a later table's");

    head.checkRest(head.bytes);

    assertThat(Folders.list(folder)).containsExactly(own);
  }

  @Test
  void itsOwnFilesAreChecked() throws IOException {
    Files.writeString(folder.resolve("000011.sst"), "damaged".repeat(100));
    Piece head = pieceOfPresentFiles();

    assertThatThrownBy(() -> head.checkRest(head.bytes)).matches(StoreException::isDamage);
  }

  private Piece pieceOfPresentFiles() {
    return new Piece(FileManifest.of("seed", folder), folder, Map.of());
  }
}
