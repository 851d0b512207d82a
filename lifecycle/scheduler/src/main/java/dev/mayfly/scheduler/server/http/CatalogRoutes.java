package dev.mayfly.scheduler.server.http;

import dev.mayfly.proto.Span;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.KeyQuestion;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import dev.mayfly.scheduler.core.catalog.OpenCommits;
import dev.mayfly.scheduler.core.state.statements.FailedSends;
import dev.mayfly.scheduler.core.state.statements.KeySend;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import dev.mayfly.scheduler.server.members.MajorityTime;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the leader answers about the catalog of tables. Each method blocks its caller. */
record CatalogRoutes(
    RequestLog requests,
    Driver driver,
    ReplicatedLog log,
    MajorityTime time,
    KeyMarks.Shelf bucket) {
  private static final Duration POLL = Duration.ofMillis(25);

  /** The client then asks again. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  private static final List<Privilege> ALL =
      List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);
  private static final List<List<Privilege>> ANY = ALL.stream().map(List::of).toList();

  CatalogListing read(Call call) {
    CatalogRequest request = call.json(CatalogRequest.class);
    SubmittedTransactions.list(request.names(), "names", Transaction.MOST_READS)
        .forEach(SubmittedTransactions::checkName);
    SubmittedTransactions.list(request.selected(), "selected", Transaction.MOST_READS)
        .forEach(SubmittedTransactions::checkName);
    for (CatalogRequest.Change change :
        SubmittedTransactions.list(request.changed(), "changed", Transaction.MOST_READS)) {
      SubmittedTransactions.checkName(change.name());
      var _ =
          SubmittedTransactions.list(
              change.privileges(), "a change's privileges", Privilege.values().length);
    }
    var _ = SubmittedTransactions.list(request.contentsOf(), "contentsOf", Transaction.MOST_READS);
    CatalogListing listing = listing(call, request);
    requests.asked(call, subjectOf(request));
    if (request.pastMs() <= 0) {
      return listing;
    }
    awaitPast(request);
    return listing(call, request);
  }

  /** Returns once the request's time has passed, and every commit that it may cover has ended. */
  private void awaitPast(CatalogRequest request) {
    if (request.pastMs() > time.nowMs() + LONGEST_WAIT.toMillis()) {
      throw new RefusedException(
          Refusal.Reason.INVALID,
          "FOR TIMESTAMP AS OF needs a time that is past by the schedulers' clocks");
    }
    awaitEnd(() -> time.nowMs() <= request.pastMs());
    boolean closed =
        Call.await(driver.query(core -> OpenCommits.closing(request.pastMs(), core.state())))
            .map(record -> Call.append(driver, log, log.status().term(), record))
            .orElse(true);
    if (!closed) {
      throw RefusedException.unavailable("the leader changed; repeat the request");
    }
    List<String> open = Call.await(driver.query(core -> OpenCommits.before(request, core.state())));
    awaitEnd(
        () ->
            !open.isEmpty()
                && Call.await(driver.query(core -> OpenCommits.anyOf(open, core.state()))));
  }

  private static void awaitEnd(BooleanSupplier condition) {
    for (long polls = LONGEST_WAIT.dividedBy(POLL); condition.getAsBoolean(); polls--) {
      if (polls == 0) {
        throw RefusedException.unavailable("a commit from before that time is still being made");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static String subjectOf(CatalogRequest request) {
    return request.everything()
        ? "*.*"
        : Stream.of(
                request.names().stream().map(EntryName::toString),
                request.contentsOf().stream().map(schema -> schema + ".*"),
                Stream.of("*").filter(_ -> request.schemas()))
            .flatMap(names -> names)
            .collect(Collectors.joining(", "));
  }

  private CatalogListing listing(Call call, CatalogRequest request) {
    Call.confirmLead(log);
    CatalogView.Answer answer =
        Call.await(
            driver.query(core -> CatalogView.read(core.state().catalog(), call.caller(), request)));
    if (answer.denial().isPresent()) {
      throw new RefusedException(Refusal.Reason.FORBIDDEN, answer.denial().get());
    }
    return answer.listing().atLevel(driver.level());
  }

  CommitKeyStatus key(Call call) {
    KeyQuestion question = call.json(KeyQuestion.class);
    var key = new CommitKey(question.key(), question.statementHash());
    List<EntryName> targets =
        SubmittedTransactions.list(question.targets(), "targets", Transaction.MOST_READS);
    targets.forEach(SubmittedTransactions::checkName);
    SubmittedTransactions.checkKey(key);
    Call.confirmLead(log);
    boolean colleague = call.access().trusted() || mayChange(call.caller(), targets, List.of(ALL));
    CompletableFuture<CommitKeyStatus> asked = driver.askKey(call.caller(), key, colleague);
    List<KeySend> all = sendsOf(key, call.caller());
    CommitKeyStatus status =
        Call.await(asked)
            .at(
                Call.await(
                    driver.query(core -> core.state().catalog().lastServed().getSequence())));
    Set<String> names = targets.stream().map(SendNotes::tagOf).collect(Collectors.toSet());
    String statement = SendNotes.tagOf(key.statementHash());
    List<KeySend> related =
        all.stream()
            .filter(
                send ->
                    send.analyst().equals(call.caller().analyst())
                        || send.notes().statement().equals(statement)
                        || !Collections.disjoint(send.notes().found().keySet(), names))
            .toList();
    // A stranger's try must not stop this one, and only a full colleague's chooses its day.
    List<KeySend> sends = byColleagues(related, call, targets, ANY);
    if (sends.isEmpty()) {
      return status;
    }
    List<KeySend> dating = byColleagues(sends, call, targets, List.of(ALL));
    KeySend last = dating.isEmpty() ? null : dating.getLast();
    Map<String, String> found = new HashMap<>(KeySend.firstFound(sends, status.repeat() != null));
    if (!sends.stream().allMatch(send -> send.analyst().equals(call.caller().analyst()))) {
      found
          .keySet()
          .removeIf(
              name ->
                  !names.contains(name) && !Set.of(SendNotes.REST, SendNotes.PLACE).contains(name));
    }
    return status.triedAt(
        last == null ? null : Long.valueOf(last.notes().clockMs()),
        found,
        found.isEmpty()
            && last != null
            && (last.end() == KeySend.End.LOST || last.end() == KeySend.End.UNDONE));
  }

  /** The caller's own sends, and the others' if both users have one of some sets of rights. */
  private List<KeySend> byColleagues(
      List<KeySend> sends, Call call, List<EntryName> targets, List<List<Privilege>> rights) {
    return sends.stream()
        .filter(
            send ->
                send.analyst().equals(call.caller().analyst())
                    || ((call.access().trusted() || mayChange(call.caller(), targets, rights))
                        && mayChange(
                            new Event.Caller(send.analyst(), send.admin()), targets, rights)))
        .toList();
  }

  /** The log is asked first, since a send leaves it once the bucket has it. */
  private List<KeySend> sendsOf(CommitKey key, Event.Caller caller) {
    List<KeySend> logged = Call.await(driver.query(core -> KeySend.of(core.state(), key)));
    List<Span> eras = Call.await(driver.query(core -> List.copyOf(core.state().catalog().eras())));
    try {
      return Stream.concat(
              FailedSends.read(key, caller.analyst(), eras, bucket).stream(), logged.stream())
          .sorted(Comparator.comparingLong(KeySend::atMs))
          .toList();
    } catch (IOException e) {
      throw RefusedException.unavailable(
          "cannot look for earlier sends of the key: " + e.getMessage());
    }
  }

  private boolean mayChange(
      Event.Caller user, List<EntryName> names, List<List<Privilege>> rights) {
    return !names.isEmpty()
        && Call.await(
            driver.query(
                core -> {
                  var catalog = new CatalogView(core.state().catalog().served());
                  return names.stream()
                      .allMatch(
                          name ->
                              rights.stream()
                                  .anyMatch(each -> mayChange(catalog, user, name, each)));
                }));
  }

  /** Whether a user has these rights to a table, or may create it if it is not there. */
  private static boolean mayChange(
      CatalogView catalog, Event.Caller user, EntryName name, List<Privilege> rights) {
    CatalogEntry entry = catalog.governing(name);
    if (entry == null
        && (name.catalog() != null || catalog.byName(EntryName.ofSchema(name.schema())) == null)) {
      return false;
    }
    Write write =
        entry == null
            ? Write.create(name, EntryKind.TABLE, null, null)
            : Write.commit(entry, rights);
    return catalog
        .rightsOf(user)
        .denial(new Transaction(List.of(), List.of(write), null))
        .isEmpty();
  }
}
