package io.anabranch.branching.mirror;

import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.Batch;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Runs a {@link Reshaping} from its start to its finish. */
record Reshaper(MirrorData data, BiPredicate<DatabaseId, TableId> committing) {
  void reshape(Batch batch, Consumer<Reshaping> change) {
    Reshaping reshaping = new Reshaping(data, committing, batch);
    change.accept(reshaping);
    reshaping.finish();
  }
}
