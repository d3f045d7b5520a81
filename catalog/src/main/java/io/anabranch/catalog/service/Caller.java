package io.anabranch.catalog.service;

import io.anabranch.catalog.state.User;

/** The authenticated user behind a request. */
record Caller(User user, Token token, String requestId) {
  String name() {
    return user.name();
  }

  /** Names what this request starts, apart from any other user's requests. */
  String taskId() {
    return user.name() + "." + requestId;
  }
}
