package io.anabranch.importer;

/** What the work was planned on has changed, so the import looks at both databases again. */
final class Replan extends RuntimeException {
  Replan() {
    super(null, null, false, false);
  }
}
