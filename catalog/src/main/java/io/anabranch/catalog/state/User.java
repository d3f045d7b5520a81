package io.anabranch.catalog.state;

import io.anabranch.api.Role;
import io.anabranch.base.Bytes;
import io.anabranch.protocol.control.ScramVerifier;
import java.util.Set;

/** One user. Neither the token nor a password can be recovered from it. */
public record User(
    String name, Set<Role> roles, Bytes tokenHash, ScramVerifier production, ScramVerifier branch) {
  public boolean may(Role role) {
    return roles.contains(role) || roles.contains(Role.ADMINISTRATOR);
  }

  public boolean mayReadProduction() {
    return may(Role.APPLICATION) || may(Role.READER);
  }

  public User with(Set<Role> next) {
    return new User(name, next, tokenHash, production, branch);
  }
}
