package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.session.Setting;
import io.anabranch.gateway.session.Settings;
import io.anabranch.gateway.wire.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a client asks for in its startup packet. */
record Startup(String user, String database, Settings settings, List<String> unknownExtensions) {
  private static final java.util.regex.Pattern OPTION =
      java.util.regex.Pattern.compile("(?:-c\\s*|--)([\\w.-]+)=((?:\\\\.|\\S)*+)");

  static Startup read(Message packet, Settings defaults) {
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String name = packet.string(); !name.isEmpty(); name = packet.string()) {
      parameters.put(name, packet.string());
    }
    packet.expectEnd();
    String user = parameters.remove("user");
    if (user == null || user.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
    }
    String database = parameters.remove("database");
    List<String> extensions =
        parameters.keySet().stream().filter(name -> name.startsWith("_pq_.")).toList();
    extensions.forEach(parameters::remove);
    Settings settings =
        withOptions(defaults, Objects.requireNonNullElse(parameters.remove("options"), ""));
    for (Map.Entry<String, String> parameter : parameters.entrySet()) {
      settings = settings.with(Setting.named(parameter.getKey()), parameter.getValue());
    }
    return new Startup(
        user, database == null || database.isEmpty() ? user : database, settings, extensions);
  }

  private static Settings withOptions(Settings defaults, String options) {
    var matcher = OPTION.matcher(options);
    if (!matcher.replaceAll("").isBlank()) {
      throw SqlException.unsupported("a startup option other than -c name=value");
    }
    Settings settings = defaults;
    for (matcher.reset(); matcher.find(); ) {
      settings =
          settings.with(
              Setting.named(matcher.group(1).replace('-', '_')),
              matcher.group(2).replaceAll("\\\\(.)", "$1"));
    }
    return settings;
  }
}
