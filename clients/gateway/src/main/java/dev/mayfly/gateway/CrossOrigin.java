package dev.mayfly.gateway;

import dev.mayfly.http.Response;

/**
 * Lets the web page, which a scheduler serves, call a gateway. Any origin may, since that gives it
 * nothing without a token: no answer allows the credentials that a browser has stored.
 */
final class CrossOrigin {
  static final Response PREFLIGHT =
      Response.empty(204)
          .withHeader("Access-Control-Allow-Methods", "GET, POST, DELETE")
          .withHeader("Access-Control-Allow-Headers", "Authorization, *")
          .withHeader("Access-Control-Max-Age", "600");

  private CrossOrigin() {}

  /** The changes of a session come as headers. */
  static Response readable(Response response) {
    return response
        .withHeader("Access-Control-Allow-Origin", "*")
        .withHeader("Access-Control-Expose-Headers", "*");
  }
}
