package io.anabranch.catalog.service;

import com.google.common.primitives.Longs;
import io.anabranch.api.ApiException;
import io.anabranch.api.AuditLog;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.api.Users;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.UserPublisher;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.User;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Manages users and their tokens, and shows the audit log. */
final class Accounts {
  /** The administrator whose token is in the cluster's credentials. */
  static final String ADMIN = "admin";

  private static final int MAX_USERS = 5_000;
  private final Leader leader;
  private final CatalogTerm term;

  Accounts(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
  }

  static Users.User view(User user) {
    return new Users.User(user.name(), user.roles().stream().sorted().toList());
  }

  Users list() {
    return new Users(term.state().users().values().stream().map(Accounts::view).toList());
  }

  AuditLog audit() {
    return new AuditLog(List.copyOf(term.state().audit().sequencedValues().reversed()));
  }

  Users.Token add(Caller caller, String name, Messages.Roles request) {
    Guards.requireName("user name", name);
    Set<Role> roles = roles(request);
    return issueToken(
        caller,
        "user.add",
        name,
        describe(roles),
        draft -> {
          if (draft.state().users().containsKey(name)) {
            throw new ApiException(Kind.ALREADY_EXISTS, "user " + name + " already exists");
          }
          if (draft.state().users().size() >= MAX_USERS) {
            throw Guards.refused("there are already " + MAX_USERS + " users");
          }
          return roles;
        });
  }

  Users.User setRoles(Caller caller, String name, Messages.Roles request) {
    Set<Role> roles = roles(request);
    change(
        caller,
        "user.roles",
        name,
        describe(roles),
        draft -> draft.add(new Edit.PutUser(existing(draft, name).with(roles))));
    return new Users.User(name, List.copyOf(roles));
  }

  Users.Token replaceToken(Caller caller, String name) {
    if (!caller.name().equals(name) && !caller.user().may(Role.ADMINISTRATOR)) {
      throw new ApiException(
          Kind.FORBIDDEN, "only an administrator may replace another user's token");
    }
    return issueToken(caller, "user.token", name, "", draft -> existing(draft, name).roles());
  }

  Messages.Empty remove(Caller caller, String name) {
    change(
        caller,
        "user.remove",
        name,
        "",
        draft -> draft.add(new Edit.RemoveUser(existing(draft, name).name())));
    return Messages.Empty.EMPTY;
  }

  private void change(
      Caller caller, String action, String name, String detail, Consumer<Draft> edit) {
    requireChangeable(name);
    caller.once(
        term,
        draft -> {
          edit.accept(draft);
          draft.audit(caller.name(), action, name, detail);
          return 0;
        });
    publish();
  }

  /**
   * Gives a user a new token. Tokens are not stored, so a repeat gets another, but only in place of
   * the one whose answer was lost.
   *
   * @param check refuses a first request, or returns the user's roles
   */
  private Users.Token issueToken(
      Caller caller, String action, String name, String detail, Function<Draft, Set<Role>> check) {
    requireChangeable(name);
    Token token = Token.generate();
    term.update(draft -> {
      OptionalLong lost = caller.earlier(draft.state());
      User user =
          token.toUser(
              name,
              lost.isEmpty() ? check.apply(draft) : holder(draft, name, lost.getAsLong()).roles());
      draft.add(new Edit.PutUser(user));
      draft.audit(
          caller.name(),
          lost.isEmpty() ? action : "user.token",
          name,
          lost.isEmpty() ? detail : "");
      caller.acknowledge(draft, fingerprint(user));
    });
    publish();
    return new Users.Token(name, token.text());
  }

  private static User holder(Draft draft, String name, long tokenFingerprint) {
    User user = draft.state().users().get(name);
    if (user == null || fingerprint(user) != tokenFingerprint) {
      throw Guards.refused(
          "this request has run before, and user "
              + name
              + " has been removed or given another token since");
    }
    return user;
  }

  private static long fingerprint(User user) {
    return Longs.fromByteArray(user.tokenHash().array());
  }

  private static void requireChangeable(String name) {
    if (name.equals(ADMIN)) {
      throw Guards.refused("user " + ADMIN + " is fixed by the cluster's credentials");
    }
  }

  /** Tells the shards before the answer, so that a new password works at once where they are up. */
  private void publish() {
    UserPublisher.forBothClusters(leader).forEach(publisher -> publisher.publish(term.state()));
  }

  private static User existing(Draft draft, String name) {
    User user = draft.state().users().get(name);
    if (user == null) {
      throw new ApiException(Kind.NOT_FOUND, "user " + name + " does not exist");
    }
    return user;
  }

  private static Set<Role> roles(Messages.Roles request) {
    List<Role> roles = request.roles();
    if (roles == null || roles.isEmpty() || roles.stream().anyMatch(Objects::isNull)) {
      throw new ApiException(
          Kind.BAD_REQUEST,
          "give one or more of these roles: " + describe(EnumSet.allOf(Role.class)));
    }
    if (roles.contains(Role.READER) && !VersionGate.allows(7)) {
      throw Guards.refused("the reader role needs: anabranch upgrade finish");
    }
    return EnumSet.copyOf(roles);
  }

  static String describe(Set<Role> roles) {
    return roles.stream()
        .sorted()
        .map(role -> role.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(", "));
  }
}
