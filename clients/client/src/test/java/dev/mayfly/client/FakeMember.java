package dev.mayfly.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.scheduler.api.Refusal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;

/** A scheduler's HTTP port, with answers that a test writes. */
public final class FakeMember implements AutoCloseable {
  /** Such as {@code POST /v1/jobs}, with its body. */
  public record Request(String route, String body) {}

  /** Returns the body, a {@link Refusal}, the leader's {@link URI}, or null to hang up. */
  public interface Answers {
    Object to(Request request) throws InterruptedException;
  }

  public final List<Request> requests = new CopyOnWriteArrayList<>();
  public volatile boolean leads = true;

  /** The leader that it names, if not itself. */
  public volatile URI follows;

  private final HttpServer server;
  private final Answers answers;

  public FakeMember(Answers answers) throws IOException {
    this.answers = answers;
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::handle);
    server.start();
  }

  public static JobStatus job(JobState state) {
    return new JobStatus(
        "j1", "n", "a", "out", state, false, 0, 0, 0, null, null, List.of(), null, null, null, null,
        null, false, false, false, null, null, null, null, null);
  }

  public static SchedulerApi api(WaitLimits limits, Consumer<String> notices, URI... members)
      throws IOException {
    return new SchedulerApi(new Profile(List.of(members), "token", Map.of()), limits, notices);
  }

  public URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
  }

  public List<String> routes() {
    return requests.stream().map(Request::route).toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handle(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    Object answer =
        new MemberStatus(
            "m",
            leads,
            (follows == null ? url() : follows).toString(),
            1,
            1,
            null,
            null,
            3,
            null,
            null,
            null);
    try (exchange) {
      if (!path.equals("/v1/member")) {
        Request request = new Request(exchange.getRequestMethod() + " " + path, body);
        requests.add(request);
        answer = answers.to(request);
      }
      if (answer instanceof URI leader) {
        exchange.getResponseHeaders().add("Location", leader.resolve(path).toString());
        exchange.sendResponseHeaders(307, -1);
      } else if (answer != null) {
        byte[] json = JsonMapper.shared().writeValueAsBytes(answer);
        int status = answer instanceof Refusal refusal ? refusal.reason().httpStatus() : 200;
        exchange.sendResponseHeaders(status, json.length);
        exchange.getResponseBody().write(json);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
