package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import java.util.HashMap;
import java.util.Map;

/**
 * A connection's prepared statements and portals. Those with the empty name are replaced freely.
 */
final class NamedObjects {
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();

  void add(String name, PreparedStatement statement) {
    checkFree(statements, name, SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement");
    statements.put(name, statement);
  }

  void add(String name, Portal portal) {
    checkFree(portals, name, SqlState.DUPLICATE_CURSOR, "portal");
    closePortal(name);
    portals.put(name, portal);
  }

  PreparedStatement statement(String name) {
    return find(statements, name, SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement");
  }

  Portal portal(String name) {
    return find(portals, name, SqlState.INVALID_CURSOR_NAME, "portal");
  }

  void closeStatement(String name) {
    statements.remove(name);
  }

  void closeStatements() {
    statements.keySet().removeIf(name -> !name.isEmpty());
  }

  void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      portal.close();
    }
  }

  void closePortals() {
    if (!portals.isEmpty()) {
      portals.values().forEach(Portal::close);
      portals.clear();
    }
  }

  private static <T> T find(Map<String, T> objects, String name, SqlState state, String kind) {
    T found = objects.get(name);
    if (found == null) {
      throw new SqlException(state, kind + " \"" + name + "\" does not exist");
    }
    return found;
  }

  private static void checkFree(Map<String, ?> objects, String name, SqlState state, String kind) {
    if (name.isEmpty()) {
      return;
    }
    if (objects.containsKey(name)) {
      throw new SqlException(state, kind + " \"" + name + "\" already exists");
    }
    if (objects.size() >= Limits.NAMED_OBJECTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection may hold at most " + Limits.NAMED_OBJECTS + " " + kind + "s");
    }
  }
}
