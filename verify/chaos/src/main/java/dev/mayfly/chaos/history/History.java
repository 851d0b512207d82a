package dev.mayfly.chaos.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The events of one run, in the order in which they ended. */
public record History(List<Event> events) {
  static final int FORMAT_VERSION = 2;
  static final JsonMapper JSON = new JsonMapper();

  /** Reads what a {@link Recorder} wrote. */
  public static History read(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    try {
      for (String line : Files.readAllLines(file)) {
        events.add(JSON.readValue(line, Event.class));
      }
    } catch (JacksonException e) {
      throw new IOException(
          "line %d of %s is no event of a history".formatted(events.size() + 1, file), e);
    }
    if (events.isEmpty()
        || !(events.getFirst() instanceof Event.Began began)
        || began.formatVersion() != FORMAT_VERSION) {
      throw new IOException(file + " is not a history of format " + FORMAT_VERSION);
    }
    return new History(events);
  }

  /** The events of one kind. */
  public <T extends Event> List<T> all(Class<T> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
