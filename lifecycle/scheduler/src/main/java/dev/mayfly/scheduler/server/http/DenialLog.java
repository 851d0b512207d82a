package dev.mayfly.scheduler.server.http;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.mayfly.http.LogRotation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * The requests that users lacked the right to make. Those cost a user nothing, so they are kept out
 * of the access log, whose lines they could push out. Thread-safe.
 */
public record DenialLog(Path file) {
  record Line(long at, String user, String request, String reason) {}

  synchronized void add(Line line) {
    try {
      LogRotation.rotateIfFull(file);
      String json = JsonMapper.shared().writeValueAsString(line) + "\n";
      Files.write(file, json.getBytes(StandardCharsets.UTF_8), CREATE, APPEND);
    } catch (IOException e) {
      LoggerFactory.getLogger(DenialLog.class).warn("{} has lost a line: {}", file, e.toString());
    }
  }
}
