package io.anabranch.cli;

import io.anabranch.api.Role;
import io.anabranch.api.Users;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Users, their roles and their tokens. */
@Command(
    name = "user",
    addMethodSubcommands = false,
    description = "Manage users and their tokens.")
final class UserCommand extends Subcommand {
  private static final String ROLES =
      "One or more of administrator, application, reader, developer and approver.";

  record Removed(String name, boolean removed) {}

  @Command(
      name = "add",
      description = "Add a user, and print their token, which is shown only this once.")
  void add(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              required = true,
              split = ",",
              paramLabel = "ROLE",
              description = ROLES)
          List<Role> roles) {
    tool.print(tool.client().addUser(name, roles), Users.Token::token);
  }

  @Command(name = "list", description = "List the users.")
  void list() {
    tool.print(tool.client().users(), all -> table(all.users()));
  }

  @Command(name = "roles", description = "Replace a user's roles.")
  void roles(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              required = true,
              split = ",",
              paramLabel = "ROLE",
              description = ROLES)
          List<Role> roles) {
    tool.print(tool.client().setRoles(name, roles), user -> table(List.of(user)));
  }

  @Command(
      name = "token",
      description =
          "Print a new token for a user. The old token and its SQL passwords stop working.")
  void token(@Parameters(paramLabel = "NAME") String name) {
    tool.print(tool.client().replaceToken(name), Users.Token::token);
  }

  @Command(name = "remove", description = "Remove a user.")
  void remove(@Parameters(paramLabel = "NAME") String name) {
    tool.client().removeUser(name);
    tool.print(new Removed(name, true), _ -> "Removed " + name + ".");
  }

  @Command(name = "me", description = "Show whose token you are using.")
  void me() {
    tool.print(tool.client().me(), user -> table(List.of(user)));
  }

  private static String table(List<Users.User> users) {
    return Words.table("USER,ROLES", users, user -> List.of(user.name(), user.roles()));
  }
}
