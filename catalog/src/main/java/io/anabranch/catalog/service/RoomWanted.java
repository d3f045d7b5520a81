package io.anabranch.catalog.service;

/** An answer is too large for a call that has no room set aside. */
final class RoomWanted extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final long bytes;

  RoomWanted(long bytes) {
    super(null, null, false, false);
    this.bytes = bytes;
  }

  ApiCall.Answer answer() {
    return ApiCall.Answer.wanting(bytes);
  }
}
