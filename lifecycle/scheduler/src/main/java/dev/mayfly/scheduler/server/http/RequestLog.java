package dev.mayfly.scheduler.server.http;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.mayfly.http.LogRotation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * The requests of which the replicated log says nothing, or not whose they were. Most cost a user
 * nothing, so they are kept out of the access log, whose lines they could push out. Thread-safe.
 */
public record RequestLog(Path folder, InstantSource clock) {
  private static final int MOST_CHARACTERS = 2000;

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Line(
      long at, String user, String request, @Nullable String reason, @Nullable String about) {}

  void denied(Call call, String reason) {
    add("denied.jsonl", call, reason, null);
  }

  void asked(Call call, String about) {
    add("asked.jsonl", call, null, about.substring(0, Math.min(about.length(), MOST_CHARACTERS)));
  }

  private synchronized void add(
      String name, Call call, @Nullable String reason, @Nullable String about) {
    Path file = folder.resolve(name);
    String request = call.exchange().method() + " " + call.exchange().path();
    var line = new Line(clock.millis(), call.caller().analyst(), request, reason, about);
    try {
      LogRotation.archiveIfFull(file);
      String json = JsonMapper.shared().writeValueAsString(line) + "\n";
      Files.write(file, json.getBytes(StandardCharsets.UTF_8), CREATE, APPEND);
    } catch (IOException e) {
      LoggerFactory.getLogger(RequestLog.class).warn("{} has lost a line: {}", file, e.toString());
    }
  }
}
