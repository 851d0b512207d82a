package dev.mayfly.statements;

import dev.mayfly.client.RefusedException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.statements.plan.ResolvedNames;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The statements of one text, with what those that have run have committed. Thread-safe. */
final class SqlFile {
  private static final String COMMIT = "commit ";

  /** The level from which a key's hash is that of {@link Script#ownWords}. */
  private static final int OWN_WORDS_LEVEL = 6;

  final String sql;

  /** What its statements take for the present. */
  final Instant received;

  /** The earliest clock of the earlier sends that its keys have shown so far. */
  final AtomicReference<@Nullable Instant> sentAt = new AtomicReference<>();

  /** The notes of the failed tries that its keys have shown so far. See {@link FileNotes}. */
  final Map<String, String> found = new ConcurrentHashMap<>();

  /** Whether one of its keys has shown a send whose history was lost. */
  volatile boolean wasLost;

  private final List<Script> scripts;
  private final Session session;
  private final Map<Integer, CommitStatus> commits = new ConcurrentHashMap<>();

  /** Each statement looks at those of all the others, and parsing is slow. */
  private final IdentityHashMap<Script, List<EntryName>> sources = new IdentityHashMap<>();

  SqlFile(String sql, List<Script> scripts, Session session, Instant received) {
    this.sql = sql;
    this.scripts = scripts;
    this.session = session;
    this.received = received;
  }

  /** The file of a job, which ran the statement at this place. */
  static SqlFile around(String sql, List<Script> scripts, int place, Map<String, String> origin) {
    Session own = SessionOrigin.in(origin).orElseThrow();
    String key = own.key();
    String first = key == null ? null : key.substring(0, key.length() - suffixAt(place).length());
    var running = new Session(own.sql(), first, own.limits(), own.trusted());
    var file = new SqlFile(sql, scripts, running, own.clock().instant());
    for (int earlier = 0; earlier < place; earlier++) {
      String noted = origin.get(COMMIT + earlier);
      if (noted != null) {
        file.committed(earlier, JsonMapper.shared().readValue(noted, CommitStatus.class));
      }
    }
    return file;
  }

  /** The commits at some places, for a job's origin. */
  Map<String, String> notesOn(Set<Integer> places) {
    return places.stream()
        .collect(
            Collectors.toMap(
                place -> COMMIT + place,
                place -> JsonMapper.shared().writeValueAsString(commits.get(place))));
  }

  SqlFile receivedAt(Instant time) {
    var file = new SqlFile(sql, scripts, session, time);
    file.commits.putAll(commits);
    return file;
  }

  int size() {
    return scripts.size();
  }

  Script scriptAt(int place) {
    return scripts.get(place);
  }

  Session sessionAt(int place) {
    return session.key() == null ? session : session.withKey(session.key() + suffixAt(place));
  }

  private static String suffixAt(int place) {
    return place == 0 ? "" : "#" + (place + 1);
  }

  /**
   * Its hash leaves out the declarations that the statement does not use, so those may be mended.
   */
  @Nullable CommitKey keyAt(int place, SchedulerApi api) throws IOException {
    String key = sessionAt(place).key();
    if (key == null) {
      return null;
    }
    Script script = scriptAt(place);
    var withAll = new CommitKey(key, StatementHash.of(script));
    return script.words().equals(script.ownWords())
            || api.level().level() < OWN_WORDS_LEVEL
            || isKnown(withAll, place, api)
        ? withAll
        : new CommitKey(key, StatementHash.of(script.settings(), script.ownWords()));
  }

  /** Whether the key has been sent with this hash, as it was before that level. */
  private boolean isKnown(CommitKey key, int place, SchedulerApi api) throws IOException {
    try {
      CommitKeyStatus known = api.catalog().key(key, targetsAt(place));
      return known.repeat() != null || known.running() != null;
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.CONFLICT) {
        throw e;
      }
      return !e.refusal().message().endsWith(CommitKeyStatus.ANOTHER_STATEMENT);
    }
  }

  /** The changes that a statement makes: a transaction has several, and a query none. */
  List<Statement.Change> changesAt(int place) {
    return stepsAt(place).stream().map(step -> (Statement.Change) step.statement()).toList();
  }

  /** The same, each with its declarations. */
  List<Script> stepsAt(int place) {
    return switch (scriptAt(place).statement()) {
      case Statement.Transaction(List<Script> steps) -> steps;
      case Statement.Change _ -> List.of(scriptAt(place));
      default -> List.of();
    };
  }

  List<EntryName> targetsAt(int place) {
    return targetsOf(changesAt(place), _ -> true);
  }

  /** The tables from which a transaction deletes some rows, and into which it inserts. */
  List<EntryName> refilledAt(int place) {
    List<Statement.Change> steps = changesAt(place);
    return targetsOf(steps, step -> step instanceof Statement.Delete some && some.where() != null)
        .stream()
        .filter(targetsOf(steps, Statement.Insert.class::isInstance)::contains)
        .toList();
  }

  static List<EntryName> targetsOf(
      List<Statement.Change> changes, Predicate<Statement.Change> counts) {
    return changes.stream()
        .filter(counts)
        .map(change -> nameOf(change.target()))
        .distinct()
        .toList();
  }

  /**
   * The tables from which a step takes rows, through any views, but for the one that it changes.
   */
  synchronized List<EntryName> otherSourcesOf(Script step, CatalogReader catalog)
      throws IOException {
    List<EntryName> known = sources.get(step);
    if (known == null) {
      Set<EntryName> names = behindViews(StatementText.sourceNames(step, catalog), catalog);
      if (step.statement() instanceof Statement.Change change) {
        names.remove(nameOf(change.target()));
      }
      known = List.copyOf(names);
      sources.put(step, known);
    }
    return known;
  }

  private static Set<EntryName> behindViews(List<EntryName> named, CatalogReader catalog)
      throws IOException {
    Set<EntryName> names = new HashSet<>(named);
    if (named.isEmpty()) {
      return names;
    }
    try {
      for (CatalogEntry entry : catalog.list(CatalogRequest.named(named))) {
        if (entry.kind() == EntryKind.VIEW) {
          names.remove(entry.name());
        } else if (!entry.name().name().isEmpty()) {
          names.add(entry.name());
        }
      }
      return names;
    } catch (RefusedException hidden) {
      // That statement fails in its own turn.
      return names;
    }
  }

  /** The numbers and texts in a step, its parameters among them. */
  static Stream<String> constantsOf(Script step) {
    return step.ownWords().stream()
        .filter(word -> word.startsWith("'") || Character.isDigit(word.charAt(0)))
        .distinct();
  }

  /** The parameters that a step uses, as its words hold them. */
  static Stream<String> parametersOf(Script step) {
    return step.settings().parameters().values().stream()
        .map(Tokens::quoteText)
        .filter(step.ownWords()::contains);
  }

  static EntryName nameOf(Target target) {
    return ResolvedNames.entryName(target.name(), target.place());
  }

  void committed(int place, CommitStatus commit) {
    if (commit.job() != null) {
      commits.put(place, commit);
    }
  }

  Optional<CommitStatus> commitAt(int place) {
    return Optional.ofNullable(commits.get(place));
  }
}
