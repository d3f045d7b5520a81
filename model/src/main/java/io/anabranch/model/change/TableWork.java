package io.anabranch.model.change;

/** What production must do to a table's rows before it can swap to a change. */
public enum TableWork {
  /** No row is read, so the change takes the same short time at any size. */
  NONE,
  /** The rows stay where they are, and are read to check a constraint or to build an index. */
  SCAN,
  /** Every row is written anew. */
  COPY;

  public static TableWork of(TableChange change) {
    return change instanceof TableChange.Altered altered
        ? InPlace.of(altered)
            .map(inPlace -> inPlace.scans() || UnprovenKeys.anyOf(altered) ? SCAN : NONE)
            .orElse(COPY)
        : NONE;
  }
}
