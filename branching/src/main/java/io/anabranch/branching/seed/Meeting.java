package io.anabranch.branching.seed;

import io.anabranch.store.sst.Layers;
import java.util.Optional;

/**
 * Two unfinished pieces with the same trees, whose files together have every key.
 *
 * @param early of the checkpoint that the log names
 * @param late of the later loan
 */
record Meeting(Piece early, Loan loan, Piece late, Layers.Mix mix) {
  /** Looks at a piece of either loan, and its like in the other. */
  static Optional<Meeting> of(Loan first, Loan later, Piece piece) {
    return first
        .like(piece)
        .flatMap(early ->
            later
                .like(piece)
                .flatMap(late ->
                    late.completes(early).map(mix -> new Meeting(early, later, late, mix))));
  }

  boolean has(Piece piece) {
    return piece.equals(early) || piece.equals(late);
  }
}
