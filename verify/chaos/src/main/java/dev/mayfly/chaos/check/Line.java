package dev.mayfly.chaos.check;

import dev.mayfly.chaos.history.Event;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** One applied record, as a line of an audit trail. docs/internals/chaos.md lists the fields. */
record Line(JsonNode json) {
  String record() {
    return text("record");
  }

  String job() {
    return text("job");
  }

  String outcome() {
    return text("outcome");
  }

  boolean done() {
    return outcome().equals("DONE");
  }

  String text(String field) {
    return json.path(field).asString("");
  }

  long number(String field) {
    return json.path(field).asLong(0);
  }

  List<String> texts(String field) {
    return json.path(field).valueStream().map(JsonNode::asString).toList();
  }

  /** The stages that a commit adds. */
  List<Event.Stage> plan() {
    return json.path("plan")
        .valueStream()
        .map(
            stage ->
                new Event.Stage(
                    stage.path("inputs").valueStream().map(JsonNode::asInt).toList(),
                    stage
                        .path("tasks")
                        .valueStream()
                        .map(task -> new Event.Range(task.get(0).asLong(), task.get(1).asLong()))
                        .toList()))
        .toList();
  }

  @Override
  public String toString() {
    String task = json.has("task") ? " task %d.%d".formatted(number("stage"), number("task")) : "";
    String token = json.has("token") ? " token " + number("token") : "";
    return "log %d.%d (%s %s, job %s%s%s)"
        .formatted(number("index"), number("ordinal"), record(), outcome(), job(), task, token);
  }
}
