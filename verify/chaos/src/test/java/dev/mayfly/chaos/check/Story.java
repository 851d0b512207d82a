package dev.mayfly.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Event.Span;
import dev.mayfly.chaos.history.Event.Verb;
import dev.mayfly.chaos.history.History;
import dev.mayfly.chaos.history.Rows;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.scheduler.api.JobState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A right run for tests to spoil: one job of two stages, whose first task is resumed after a lost
 * lease while the old holder commits late.
 */
final class Story {
  static final Work WORK = new Work(Work.Kind.SHUFFLE, 7, List.of(10));
  static final String MANIFEST = "out/manifest-0000000001-j.json";
  static final String FILE = "j/3-c/0.csv";
  static final List<String> ROWS =
      LongStream.range(0, 10).mapToObj(id -> id + "," + WORK.value(id)).toList();

  final List<Event> events = new ArrayList<>();

  /** Another member's trail. */
  final List<JsonNode> other = new ArrayList<>();

  /** The records by index, which goes up in tens. */
  private final Map<Integer, ObjectNode> log = new TreeMap<>();

  Story() {
    events.add(
        new Event.Planned(
            "k",
            WORK,
            "out",
            false,
            List.of(
                new Event.Stage(List.of(), List.of(new Event.Range(0, 10))),
                new Event.Stage(List.of(0), List.of(new Event.Range(0, 1))))));
    record(10, "reserve").put("key", "k");
    record(20, "submit");
    lease(30, "grant", 0, 1, "a");
    commit(40, 0, "a", "1.1", "0.0", 4, "PERIODIC").putArray("segments").add("j/1-a/0.routed");
    lease(50, "end_lease", 0, 1, "a").put("ending", "EXPIRED");
    lease(60, "grant", 0, 2, "b");
    commit(70, 0, "a", "1.2", "1.1", 8, "PERIODIC").put("outcome", "FENCED");
    commit(80, 0, "b", "2.1", "1.1", 10, "FINISHED");
    lease(90, "grant", 1, 3, "c");
    commit(100, 1, "c", "3.1", "0.0", 1, "FINISHED").putArray("segments").add(FILE);
    record(110, "seal");
    record(120, "publish");
    answer(1, Verb.SUBMIT, "j", JobState.RUNNING, 0);
    answer(3, Verb.STATUS, "j", JobState.RUNNING, 2);
    answer(10, Verb.STATUS, "j", JobState.SUCCEEDED, 3);
    list(5);
    list(12, MANIFEST);
    read(List.of(FILE), ROWS);
    events.add(new Event.Settled(20));
  }

  ObjectNode at(int index) {
    return log.get(index);
  }

  void forget(int index) {
    log.remove(index);
  }

  ObjectNode record(int index, String kind) {
    ObjectNode line = JsonMapper.shared().createObjectNode();
    log.put(index, line);
    return line.put("record", kind)
        .put("index", index)
        .put("ordinal", 0)
        .put("at", index * 100)
        .put("outcome", "DONE")
        .put("job", "j");
  }

  ObjectNode lease(int index, String kind, int stage, int token, String worker) {
    return record(index, kind)
        .put("stage", stage)
        .put("task", 0)
        .put("token", token)
        .put("worker", worker);
  }

  ObjectNode commit(
      int index, int stage, String worker, String id, String after, int position, String kind) {
    return lease(index, "commit", stage, Integer.parseInt(id.substring(0, 1)), worker)
        .put("checkpoint", id)
        .put("predecessor", after)
        .put("position", position)
        .put("kind", kind);
  }

  void answer(long sent, Verb verb, String job, JobState state, long grants) {
    String manifest = state == JobState.SUCCEEDED ? MANIFEST : null;
    events.add(new Event.Answered(span(sent), verb, "k", job, state, true, grants, manifest, null));
  }

  void list(long sent, String... keys) {
    events.add(new Event.Listed(span(sent), "out", List.of(keys)));
  }

  void read(List<String> files, List<String> rows) {
    events.add(
        new Event.Read(
            span(14), MANIFEST, "hash", files, Rows.of(rows), List.of(), Rows.of(List.of())));
  }

  static Span span(long sent) {
    return new Span(sent, sent + 1);
  }

  Checker check() {
    List<JsonNode> lines = List.copyOf(log.values());
    return new Checker(new History(events), new Trails(Map.of("one", lines, "other", other)));
  }

  void assertKeepsEveryPromise() {
    Checker checker = check();
    assertThat(checker.problems()).isEmpty();
    for (Promise promise : Promise.values()) {
      assertThat(checker.findings().violations(promise)).isEmpty();
    }
  }
}
