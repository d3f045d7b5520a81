package io.anabranch.catalog.http;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web console's static files, which hold no data and so need no token. */
final class ConsoleFiles {
  private static final Pattern FILE = Pattern.compile("/([a-z-]+\\.(html|css|js|svg))");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private ConsoleFiles() {}

  static void serve(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    Matcher file = FILE.matcher(path.equals("/") ? "/index.html" : path);
    URL resource =
        exchange.getRequestMethod().equals("GET") && file.matches()
            ? ConsoleFiles.class.getResource("/console/" + file.group(1))
            : null;
    if (resource == null) {
      HttpApi.send(
          exchange,
          HttpURLConnection.HTTP_NOT_FOUND,
          "text/plain",
          "not found\n".getBytes(StandardCharsets.UTF_8));
    } else {
      HttpApi.send(
          exchange,
          HttpURLConnection.HTTP_OK,
          Objects.requireNonNull(TYPES.get(file.group(2))),
          Resources.toByteArray(resource));
    }
  }
}
