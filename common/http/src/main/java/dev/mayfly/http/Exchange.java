package dev.mayfly.http;

import dev.mayfly.storage.signing.UrlText;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One request and the means to answer it. Any thread may use it, for as long as it likes. */
public final class Exchange {
  private final Connection connection;
  private final HttpRequest request;
  private final String rawPath;
  private final String rawQuery;
  private final String path;
  private final List<Map.Entry<String, String>> parameters;
  private final AtomicBoolean answered = new AtomicBoolean();
  private volatile byte[] body = new byte[0];
  private volatile boolean abandoned;

  /** Owned by the network thread. */
  private Runnable abandonedListeners = () -> {};

  Exchange(Connection connection, HttpRequest request) {
    this.connection = connection;
    this.request = request;
    String target = request.uri();
    int question = target.indexOf('?');
    rawPath = question < 0 ? target : target.substring(0, question);
    rawQuery = question < 0 ? "" : target.substring(question + 1);
    path = UrlText.decodePath(rawPath);
    parameters = UrlText.parseQuery(rawQuery);
  }

  public String method() {
    return request.method().name();
  }

  /** The decoded path, not normalised. */
  public String path() {
    return path;
  }

  public String rawPath() {
    return rawPath;
  }

  /** The query as it was sent, without the question mark; empty if there is none. */
  public String rawQuery() {
    return rawQuery;
  }

  /** The first decoded value of a query parameter. */
  public @Nullable String query(String name) {
    for (Map.Entry<String, String> parameter : parameters) {
      if (parameter.getKey().equals(name)) {
        return parameter.getValue();
      }
    }
    return null;
  }

  /** The first value of a header, whatever the case of its name. */
  public @Nullable String header(String name) {
    return request.headers().get(name);
  }

  public Set<String> headerNames() {
    return request.headers().names();
  }

  /** Every value of a header. */
  public List<String> headers(String name) {
    return request.headers().getAll(name);
  }

  /** The buffered body; empty if it was streamed or has not arrived. */
  public byte[] body() {
    return body;
  }

  void setBody(byte[] body) {
    this.body = body;
  }

  public InetSocketAddress remoteAddress() {
    return connection.remoteAddress();
  }

  /**
   * Sends the answer.
   *
   * @return false if the request was answered already or the client is known to have left. True is
   *     no proof that the client got it.
   */
  public boolean respond(Response response) {
    return respond(response, () -> {});
  }

  /** The same, and runs an action once the server no longer holds the answer, sent or not. */
  public boolean respond(Response response, Runnable freed) {
    if (!answered.compareAndSet(false, true)) {
      freed.run();
      ResponseWriter.discard(response.body());
      return false;
    }
    connection.send(this, response, freed);
    return true;
  }

  /** Closes the connection without an answer. */
  public void drop() {
    if (answered.compareAndSet(false, true)) {
      connection.close();
    }
  }

  /** Closes the connection even if a response is under way. */
  public void disconnect() {
    connection.close();
  }

  /** Whether the client left before it was answered. */
  public boolean isAbandoned() {
    return abandoned;
  }

  /** Runs the action on the network thread if the client leaves, or has left, unanswered. */
  public void onAbandoned(Runnable action) {
    connection.execute(
        () -> {
          if (abandoned) {
            action.run();
          } else {
            Runnable earlier = abandonedListeners;
            abandonedListeners =
                () -> {
                  earlier.run();
                  action.run();
                };
          }
        });
  }

  /** Runs the action on the network thread after a delay, such as the end of a long poll. */
  public void after(Duration delay, Runnable action) {
    connection.schedule(delay, action);
  }

  boolean isAnswered() {
    return answered.get();
  }

  void abandon() {
    if (answered.compareAndSet(false, true)) {
      abandoned = true;
      abandonedListeners.run();
    }
  }
}
