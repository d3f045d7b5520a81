package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem;
import io.anabranch.api.Role;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.HealthRequests.SqlAddress;
import io.anabranch.sql.edit.SerialNames;
import io.anabranch.sql.print.SqlPrinter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Tells users where a database is, and what it holds. */
final class Databases {
  private Databases() {}

  static Messages.DatabaseUrl url(CatalogState state, Nodes nodes, Caller caller, String name) {
    boolean production = name.equals(CatalogState.PRODUCTION_NAME);
    Routes.requireRole(
        caller, production ? Set.of(Role.APPLICATION, Role.READER) : Set.of(Role.DEVELOPER));
    if (!production && Guards.branch(state, name).isUnmasked()) {
      Guards.requireRealValues(caller);
    }
    SqlAddress gateway =
        nodes.sqlAddress(
            production ? NodeKind.PRODUCTION_GATEWAY : NodeKind.BRANCH_GATEWAY,
            caller.name() + "/" + name);
    String password =
        caller.token().password(production ? Token.Realm.PRODUCTION : Token.Realm.BRANCH);
    return new Messages.DatabaseUrl(
        "postgresql://%s:%s@%s/%s%s"
            .formatted(
                caller.name(),
                password,
                gateway.hostAndPort(),
                name,
                gateway.tls() ? "?sslmode=verify-full" : ""));
  }

  static Messages.DatabaseUrl migrationUrl(
      CatalogState state, Nodes nodes, Caller caller, String name, Messages.Migrate request) {
    if (name.equals(CatalogState.PRODUCTION_NAME)) {
      throw new ApiException(
          Problem.Kind.BAD_REQUEST, "migrations run on a branch, and are then merged");
    }
    List<String> tables = Objects.requireNonNullElse(request.historyTables(), List.of());
    if (tables.stream().anyMatch(Objects::isNull)) {
      throw new ApiException(Problem.Kind.BAD_REQUEST, "a table's name cannot be null");
    }
    String options = "-c anabranch.migration=on";
    if (!tables.isEmpty()) {
      options +=
          " -c anabranch.history_tables="
              + String.join(",", tables).replaceAll("[\\s\\\\]", "\\\\$0");
    }
    String url = url(state, nodes, caller, name).url();
    return new Messages.DatabaseUrl(
        url
            + (url.contains("?") ? "&" : "?")
            + "options="
            + URLEncoder.encode(options, StandardCharsets.UTF_8).replace("+", "%20"));
  }

  static Messages.SchemaText schema(CatalogState state, String name) {
    Schema schema =
        state.schema(
            name.equals(CatalogState.PRODUCTION_NAME)
                ? DatabaseId.PRODUCTION
                : Guards.startedBranch(state, name).id());
    var serials = new SerialNames(List.of());
    return new Messages.SchemaText(
        schema.version(), SqlPrinter.schema(schema, table -> serials.after(table, _ -> true)));
  }
}
