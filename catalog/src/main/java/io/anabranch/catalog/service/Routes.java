package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Json;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds a request's endpoint, checks the caller's role, and runs its handler. */
final class Routes {
  /** Answers one endpoint. The name is the path's {@code {name}}, or empty. */
  interface Handler<Q, R> {
    R handle(Caller caller, String name, Q request);
  }

  private record Route<Q, R>(
      Endpoint<Q, R> endpoint, Pattern path, Set<Role> roles, Handler<Q, R> handler) {
    Optional<String> match(ApiCall call) {
      Matcher matcher = path.matcher(call.path());
      if (!endpoint.method().name().equals(call.method()) || !matcher.matches()) {
        return Optional.empty();
      }
      return Optional.of(
          matcher.groupCount() == 0
              ? ""
              : URLDecoder.decode(matcher.group(1), StandardCharsets.UTF_8));
    }

    Object answer(Caller caller, String name, String body) {
      requireRole(caller, roles);
      Q request = Objects.requireNonNull(Json.readRequest(endpoint.request(), body));
      return Objects.requireNonNull(handler.handle(caller.withBody(request), name, request));
    }
  }

  private final List<Route<?, ?>> routes = new ArrayList<>();

  /** Serves an endpoint to users who hold any of the roles, and to administrators. */
  <Q, R> void add(Endpoint<Q, R> endpoint, Set<Role> roles, Handler<Q, R> handler) {
    routes.add(
        new Route<>(
            endpoint,
            Pattern.compile(Endpoint.PREFIX + endpoint.path().replace("{name}", "([^/]+)")),
            roles,
            handler));
  }

  boolean serves(ApiCall call) {
    return routes.stream().anyMatch(route -> route.match(call).isPresent());
  }

  Object answer(Caller caller, ApiCall call) {
    for (Route<?, ?> route : routes) {
      Optional<String> name = route.match(call);
      if (name.isPresent()) {
        return route.answer(caller, name.get(), call.body());
      }
    }
    throw new ApiException(Kind.NOT_FOUND, "there is no endpoint " + call);
  }

  static void requireRole(Caller caller, Set<Role> roles) {
    if (roles.stream().noneMatch(caller.user()::may)) {
      throw new ApiException(
          Kind.FORBIDDEN,
          "user " + caller.name() + " lacks the role for this (" + Accounts.describe(roles) + ")");
    }
  }
}
