package dev.mayfly.tables.rest;

import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a client shows a catalog who it is. */
public sealed interface SignIn {
  /** It does not. */
  record Anonymous() implements SignIn {}

  /**
   * With a bearer token.
   *
   * @param source where the secret comes from, for messages
   */
  record Token(String token, String source) implements SignIn {
    @Override
    public String toString() {
      return source;
    }
  }

  /**
   * With the tokens that OAuth 2 gives for a client's credentials.
   *
   * @param credential {@code CLIENT_ID:SECRET}, or only a secret
   * @param server null for the catalog's own
   */
  record Client(String credential, String source, @Nullable URI server, @Nullable String scope)
      implements SignIn {
    @Override
    public String toString() {
      return source;
    }
  }

  /** With a signature on each request. */
  @FunctionalInterface
  non-sealed interface Signer extends SignIn {
    /** The headers that a request gains. */
    Map<String, String> headersOf(String method, URI address, byte[] body) throws IOException;
  }
}
