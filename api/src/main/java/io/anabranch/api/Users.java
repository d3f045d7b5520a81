package io.anabranch.api;

import java.util.List;

/** All users. */
public record Users(List<User> users) {
  /** One user. */
  public record User(String name, List<Role> roles) {}

  /** A user's new token, which is shown this once. */
  public record Token(String name, String token) {
    @Override
    public String toString() {
      return "Token[name=" + name + "]";
    }
  }
}
