package dev.mayfly.scheduler.server.http;

import dev.mayfly.http.Response;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The static files of the web page. They hold no data, so they need no token. */
final class WebPage {
  private static final List<String> FILES =
      List.of(
          "index.html",
          "style.css",
          "icon.svg",
          "app.js",
          "api.js",
          "cancels.js",
          "dom.js",
          "redraw.js",
          "parts.js",
          "job.js",
          "filters.js",
          "list.js",
          "summary.js",
          "fleet.js",
          "timeline.js",
          "times.js",
          "outages.js",
          "gateway.js",
          "statement.js",
          "rows.js",
          "download.js",
          "tables.js",
          "editor.js");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Trusted Types make the browser refuse to turn any string into markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self' ";

  /** Lets the page of one member call another. */
  static final Response PREFLIGHT =
      Response.empty(204)
          .withHeader("Access-Control-Allow-Headers", "Authorization, Mayfly-Relay")
          .withHeader("Access-Control-Max-Age", "600");

  private final Map<String, Response> byPath = new HashMap<>();
  private final String policy;

  WebPage(List<String> gateways) throws IOException {
    policy = POLICY + gateways.stream().map(url -> url + " ").collect(Collectors.joining());
    for (String name : FILES) {
      try (InputStream in = WebPage.class.getResourceAsStream("/web/" + name)) {
        String type = TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8";
        byPath.put(
            name.equals("index.html") ? "/" : "/" + name,
            Response.of(200, type, Objects.requireNonNull(in, name).readAllBytes())
                .withHeader("Referrer-Policy", "no-referrer"));
      }
    }
  }

  /**
   * Returns a file of the page, which may connect to the members, the gateways and nothing else.
   */
  @Nullable Response file(String path, Supplier<List<String>> members) {
    Response file = byPath.get(path);
    return file == null
        ? null
        : file.withHeader("Content-Security-Policy", policy + String.join(" ", members.get()));
  }
}
