package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.OutsideBase;
import dev.mayfly.proto.OutsideLedger;
import dev.mayfly.proto.OutsideRequest;
import dev.mayfly.proto.OutsideSpec;
import dev.mayfly.proto.RejectJob;
import dev.mayfly.proto.Rejection;
import dev.mayfly.proto.SettleRequest;
import dev.mayfly.proto.UploadSpec;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.OutsideTarget;
import dev.mayfly.scheduler.api.catalog.Unsettled;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.catalog.ApiForms;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Names;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has gateways load the tables of other catalogs and send them the sealed requests, and logs what
 * they find. It keeps nothing that a new leader needs.
 */
public final class Errands {
  private static final String PROPERTY = "mayfly.last-commit.";

  /** So many of a job's requests may be overtaken. Its statement then meets a conflict. */
  private static final int MOST_REQUESTS = 50;

  /** No clean-up of a table's owner takes files this young. */
  private static final long YOUNG_MS = 3_600_000;

  /** The seal's check of the files stands for a send that follows it this soon. */
  private static final long CHECKED_MS = 10_000;

  /** A job's wish for its table's metadata, and what the ledger said when it was made. */
  private record Look(String nextCommit, int epoch, String lastCommit) {
    /** A late report of a look must not pass for one of the request that follows it. */
    String id() {
      return "before-" + nextCommit;
    }
  }

  private final LeaderContext context;
  private final Vouching vouching;
  private final ErrandBoard board;
  private final Map<Job, Look> looks = new LinkedHashMap<>();
  private final Map<Job, Integer> overtaken = new HashMap<>();

  /** When this leader sealed the request of each job whose files are young. */
  private final Map<Job, Long> checkedAtMs = new HashMap<>();

  Errands(LeaderContext context, Vouching vouching) {
    this.context = context;
    this.vouching = vouching;
    board = new ErrandBoard(context);
  }

  /** Whether a job's commit stage has all that it needs from elsewhere. If not, it is asked for. */
  boolean isReady(Job job) {
    OutsideSpec table = job.outsideTable().orElse(null);
    if (table == null || job.hasOutsideBase()) {
      return true;
    }
    if (catalog().isSettled(table.getUuid()) && !isCurrent(job, looks.get(job))) {
      String name = job.id() + lineageOf(table) + Long.toHexString(context.uniqueNumber());
      looks.put(job, new Look(name, job.epoch(), ledgerOf(table).getLastCommit()));
      post();
    }
    return false;
  }

  /**
   * What a look finds can be judged only if the cluster has sent the table nothing since it began.
   */
  private boolean isCurrent(Job job, @Nullable Look look) {
    return look != null
        && job.state() == JobState.RUNNING
        && job.epoch() == look.epoch()
        && !job.hasOutsideBase()
        && job.outsideTable()
            .filter(
                table ->
                    catalog().isSettled(table.getUuid())
                        && ledgerOf(table).getLastCommit().equals(look.lastCommit()))
            .isPresent();
  }

  /** Whether a request that has lost its job to an accepted loss may yet spend this one's key. */
  boolean holdsKeyOf(Job job) {
    return Stream.concat(
            catalog().served().ledgers().open().stream(),
            catalog().sealed().ledgers().open().stream())
        .map(OutsideLedger::getUnsettled)
        .anyMatch(
            request ->
                !request.getJob().equals(job.id())
                    && CatalogObjects.isTurnOf(
                        job.transaction().getKey(), request.getSummary().getKey()));
  }

  void sealed(Job job) {
    if (job.outsideTable().isPresent()
        && job.resumes().isEmpty()
        && context.wallMs() - job.submittedAtMs() < YOUNG_MS) {
      checkedAtMs.put(job, context.nowMs());
    }
  }

  void jobEnded(Job job) {
    looks.remove(job);
    overtaken.remove(job);
    checkedAtMs.remove(job);
  }

  /** Shows the gateways all that is to be done now. Nothing is sent while a loss is suspected. */
  void post() {
    looks.entrySet().removeIf(look -> !isCurrent(look.getKey(), look.getValue()));
    Map<String, ErrandBoard.Maker> due = new LinkedHashMap<>();
    looks.forEach((job, look) -> due.put(look.id(), _ -> errandOf(job, look)));
    for (OutsideLedger ledger : catalog().served().ledgers().open()) {
      if (catalog().sealed().ledgers().of(ledger.getUuid()).equals(ledger)) {
        due.put(ledger.getUnsettled().getName(), first -> errandOf(ledger, first));
      }
    }
    board.show(vouching.trusted() ? due : Map.of());
  }

  private Errand errandOf(Job job, Look look) {
    OutsideSpec table = job.outsideTable().orElseThrow();
    return new Errand(
        look.id(),
        ApiForms.of(table),
        ApiForms.of(catalog().sealed().attachmentOf(table.getName())),
        PROPERTY + vouching.cluster(),
        new Errand.Look(Layout.jobFolder(job.id()), !job.transaction().hasBase(), lineageOf(table)),
        null);
  }

  private Errand errandOf(OutsideLedger ledger, boolean first) {
    OutsideRequest request = ledger.getUnsettled();
    Long sealedAtMs = checkedAtMs.get(context.state.job(request.getJob()));
    return new Errand(
        request.getName(),
        new OutsideTarget(Names.of(request.getTable()), ledger.getUuid(), request.getFolder()),
        ApiForms.of(request.getCatalog()),
        request.getProperty(),
        null,
        new Errand.Send(
            Base64.getEncoder().encodeToString(request.getBody().toByteArray()),
            first && sealedAtMs != null && context.since(sealedAtMs) < CHECKED_MS));
  }

  public void received(Event.AskErrands request) {
    board.await(request.request());
    post();
  }

  /** A report about a request is true for good, so it counts however late it comes. */
  public void received(ErrandReport report) {
    board.note(report);
    catalog().sealed().ledgers().awaiting(report.id()).ifPresent(ledger -> settle(ledger, report));
    for (Map.Entry<Job, Look> look : List.copyOf(looks.entrySet())) {
      if (look.getValue().id().equals(report.id()) && isCurrent(look.getKey(), look.getValue())) {
        context.serve(look.getKey(), () -> looked(look.getKey(), look.getValue(), report));
      }
    }
  }

  private void looked(Job job, Look look, ErrandReport report) {
    switch (report.finding()) {
      case LOADED -> loaded(job, look, report.detail(), Objects.requireNonNull(report.metadata()));
      case GONE -> reject(job, Rejection.CONFLICT, report.detail());
      case DENIED -> reject(job, Rejection.DENIED, report.detail());
      case HOPELESS -> reject(job, Rejection.NOT_REJECTED, report.detail());
      case APPLIED, OVERTAKEN, HIDDEN, TROUBLE -> {}
    }
  }

  /** A write with no key is refused too, since its request would wipe out the only trace. */
  private void loaded(Job job, Look look, String named, Head metadata) {
    OutsideSpec table = job.outsideTable().orElseThrow();
    if (ledgerOf(table).getInDoubt() || !(named.isEmpty() || named.equals(look.lastCommit()))) {
      reject(
          job,
          Rejection.NOT_REJECTED,
          ("%s has a commit of this cluster's that the cluster does not know, as after a restore,"
                  + " so a key that was spent there could look new. An administrator must find out"
                  + " from the table's snapshots which loads it has, and then run: mayfly settle"
                  + " --adopt %s/%s")
              .formatted(Names.of(table.getName()), table.getUuid(), named));
      return;
    }
    OutsideBase.Builder base =
        OutsideBase.newBuilder()
            .setEpoch(look.epoch())
            .setMetadata(
                UploadSpec.newBuilder()
                    .setName(metadata.key())
                    .setSize(metadata.size())
                    .setCrc32C(metadata.crc32c()))
            .setProperty(PROPERTY + vouching.cluster())
            .setLastCommit(look.lastCommit())
            .setNextCommit(look.nextCommit());
    propose(CatalogStep.newBuilder().setJob(job.id()).setBase(base));
  }

  private void settle(OutsideLedger ledger, ErrandReport report) {
    SettleRequest.Builder step =
        SettleRequest.newBuilder().setUuid(ledger.getUuid()).setName(report.id());
    Job job = context.state.job(ledger.getUnsettled().getJob());
    switch (report.finding()) {
      case APPLIED -> step.setApplied(true);
      case HOPELESS -> step.setFailure(RejectJob.newBuilder().setMessage(report.detail()));
      case OVERTAKEN -> {
        if (job != null
            && !job.state().ended()
            && overtaken.merge(job, 1, Integer::sum) >= MOST_REQUESTS) {
          step.setFailure(
              RejectJob.newBuilder()
                  .setWhy(Rejection.CONFLICT)
                  .setMessage(
                      "other commits to %s came first %d times"
                          .formatted(Names.of(ledger.getUnsettled().getTable()), MOST_REQUESTS)));
        }
      }
      case LOADED, GONE, DENIED, HIDDEN, TROUBLE -> {
        return;
      }
    }
    propose(CatalogStep.newBuilder().setJob(ledger.getUnsettled().getJob()).setSettle(step));
  }

  /** What a job waits for at another catalog, in words. */
  Optional<String> waitOf(Job job) {
    Look look = looks.get(job);
    return catalog()
        .sealed()
        .ledgers()
        .requestOf(job.id())
        .map(
            request ->
                "the outcome of its commit to "
                    + Names.of(request.getTable())
                    + ": "
                    + board.newsOf(request.getName()))
        .or(
            () ->
                job.outsideTable()
                    .filter(_ -> look != null)
                    .map(
                        table ->
                            "the metadata of "
                                + Names.of(table.getName())
                                + ": "
                                + board.newsOf(Objects.requireNonNull(look).id())))
        .or(
            () ->
                job.outsideTable()
                    .filter(
                        table ->
                            job.stages().getLast().commits()
                                && job.stages().getLast().ready()
                                && ledgerOf(table).hasUnsettled())
                    .map(
                        table ->
                            "the outcome of an earlier commit to " + Names.of(table.getName())));
  }

  public List<Unsettled> unsettled() {
    return catalog().sealed().ledgers().open().stream()
        .map(OutsideLedger::getUnsettled)
        .map(
            request ->
                new Unsettled(
                    request.getName(),
                    Names.of(request.getTable()),
                    request.getJob(),
                    request.getSummary().getKey(),
                    request.getSummary().getAtMs(),
                    board.newsOf(request.getName())))
        .toList();
  }

  /** A takeover changes the cluster's id, and with it the property, but not the id of an entry. */
  private String lineageOf(OutsideSpec table) {
    CatalogRecord attached =
        catalog().sealed().byName(table.getName().toBuilder().clearSchema().clearName().build());
    return "-"
        + HexFormat.of().toHexDigits(attached == null ? 0 : attached.getId().hashCode())
        + "-";
  }

  private OutsideLedger ledgerOf(OutsideSpec table) {
    return catalog().sealed().ledgers().of(table.getUuid());
  }

  private Catalog catalog() {
    return context.state.catalog();
  }

  private void reject(Job job, Rejection why, String message) {
    propose(
        CatalogStep.newBuilder()
            .setJob(job.id())
            .setReject(RejectJob.newBuilder().setWhy(why).setMessage(message)));
  }

  private void propose(CatalogStep.Builder step) {
    context.propose(LogRecord.newBuilder().setCatalog(step));
  }
}
