package io.anabranch.store.rocks;

/**
 * Says which trees get a column family of their own. Such a tree is dropped unread, and is never
 * compacted for another's writes. But each family that was written costs every flush a file, so the
 * bar rises with their number.
 *
 * @param entries what is enough while the store has few families
 * @param bytes what is enough then, for fewer entries
 */
public record Largeness(long entries, long bytes) {
  private static final int FAMILIES_TO_DOUBLE = 8;
  private static final int MOST_DOUBLINGS = 6;
  private static final int MOST_FAMILIES = 128;

  public boolean deservesFamily(long treeEntries, long treeBytes, int families) {
    return families < MOST_FAMILIES
        && reaches(treeEntries, treeBytes, Math.min(families / FAMILIES_TO_DOUBLE, MOST_DOUBLINGS));
  }

  /** Returns whether a tree is so far past every bar that moving it would not be repaid. */
  public boolean isTooLargeToMove(long treeEntries, long treeBytes) {
    return reaches(treeEntries, treeBytes, MOST_DOUBLINGS + 1);
  }

  private boolean reaches(long treeEntries, long treeBytes, int doublings) {
    return treeEntries >= entries << doublings || treeBytes >= bytes << doublings;
  }
}
