package dev.mayfly.simulation.client;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.UploadSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.simulation.check.Oracle;
import dev.mayfly.simulation.job.Blobs;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.job.TableHead;
import dev.mayfly.simulation.scheduler.Cluster;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One statement's client. It plans from what some leader shows, and plans again after a conflict.
 */
public final class Statement {
  /** The keys that statements share. */
  public static final List<String> KEYS =
      List.of("monday", "tuesday", "wednesday", "thursday", "friday");

  private static final List<String> TABLES = List.of("a", "a", "a", "b");
  private static final NameSpec SCHEMA = Entries.schemaNamed("s");
  private static final int TIMEOUT_MS = 2000;
  private static final int MOST_TRIES = 6;
  private static final int APPENDING = 6;

  private final World world;
  private final Cluster cluster;
  private final Bucket bucket;
  private final Oracle oracle;
  private final int number;
  private final List<Statement> followers = new ArrayList<>();
  private int tries;
  private boolean done;
  private boolean revoked;

  public Statement(World world, Cluster cluster, Bucket bucket, Oracle oracle, int number) {
    this.world = world;
    this.cluster = cluster;
    this.bucket = bucket;
    this.oracle = oracle;
    this.number = number;
  }

  public boolean isDone() {
    return done && followers.stream().allMatch(Statement::isDone);
  }

  /** Plans, reserves, uploads and submits, and then watches the job. */
  public void start() {
    TransactionSpec.Builder transaction = draw(cluster.anyCatalog());
    boolean prepares =
        transaction.getWritesList().stream().anyMatch(write -> write.getId().isEmpty());
    boolean writes = transaction.getWritesCount() > 0;
    boolean inserts =
        writes
            && transaction.getWrites(0).getAction() == Action.COMMIT
            && !Plan.expires(transaction.getWrites(0));
    String analyst = inserts && world.chance(isGranted(transaction) ? 0.7 : 0.3) ? "bo" : "ana";
    var caller = new Event.Caller(analyst, false);
    if (writes && world.chance(prepares ? 0.1 : 0.5)) {
      // The shared keys are soon spent, and a group needs riders whose keys are not.
      String name =
          number <= APPENDING && world.chance(0.6) ? "append-" + number : world.pick(KEYS);
      var key = new CommitKey(name, world.chance(0.85) ? "usual" : "other");
      transaction.setKey(key.key()).setStatementHash(key.statementHash());
      cluster.request(
          request -> new Event.AskKey(request, caller, key),
          reply -> oracle.tables().toldOfKey(key, reply));
    }
    Plan plan =
        Plan.ofTransaction(
            world, "statement-" + number + "-" + ++tries, analyst, transaction.build());
    submit(plan, null, prepares);
  }

  private boolean isGranted(TransactionSpec.Builder transaction) {
    CatalogRecord table = cluster.anyCatalog().byId(transaction.getWrites(0).getId());
    return number > APPENDING && table != null && table.getGrantsCount() > 0;
  }

  private void submit(Plan plan, @Nullable String resumes, boolean prepares) {
    var caller = new Event.Caller(plan.analyst(), false);
    oracle.planned(plan);
    ReserveRequest body =
        ReserveRequest.of(plan.key(), "hash", World.EPOCH_MS + world.nowMs(), plan.output())
            .resumes(resumes)
            .build();
    call(
        plan,
        request -> new Event.Reserve(request, caller, body, PublishedVersion.getDefaultInstance()),
        job -> {
          bucket.put(Layout.jobFolder(job) + emptyHead().getName(), TableHead.EMPTY.encode());
          bucket.put(Layout.jobFolder(job) + Plan.MENDED.getStored().getName(), Plan.MENDED_INPUT);
          call(
              plan,
              request -> new Event.Submit(request, caller, job, plan.submitted()),
              _ -> poll(plan, job, prepares));
        });
  }

  private TransactionSpec.Builder draw(Entries catalog) {
    TransactionSpec.Builder transaction = TransactionSpec.newBuilder();
    if (catalog.byName(SCHEMA) == null) {
      return transaction.addWrites(
          WriteSpec.newBuilder().setName(SCHEMA).setKind(WriteSpec.Kind.SCHEMA));
    }
    NameSpec name = SCHEMA.toBuilder().setName(world.pick(TABLES)).build();
    NameSpec otherName = name.toBuilder().setName(name.getName().equals("a") ? "b" : "a").build();
    CatalogRecord table = catalog.byName(name);
    CatalogRecord other = catalog.byName(otherName);
    if (table == null) {
      return transaction.addWrites(
          WriteSpec.newBuilder().setName(name).setHead(emptyHead()).setStaged(world.chance(0.2)));
    }
    // The last statements all append, so that they form groups.
    int choice = number <= APPENDING ? 9 : world.between(0, 26);
    if (choice >= 15) {
      transaction.addReads(
          ReadSpec.newBuilder().setId(table.getId()).setVersion(table.getVersion()));
    }
    if (choice >= 23) {
      return transaction;
    }
    transaction.addWrites(
        switch (choice) {
          case 0, 1, 2, 3 ->
              right(table.getGrantsCount() == 0 ? Action.GRANT : Action.REVOKE, table);
          case 4 ->
              other == null
                  ? write(Action.RENAME, table).setNewName(otherName)
                  : write(Action.DROP, table);
          case 5, 6 -> write(Action.ALTER, table).setHead(emptyHead()).setRolledBackTo(0);
          case 15 -> write(Action.CREATE, table).setHead(emptyHead());
          case 20, 21, 22 -> write(Action.COMMIT, table).clearPrivileges();
          default -> write(Action.COMMIT, table);
        });
    if (other != null && (choice == 7 || choice == 8 || choice == 16)) {
      transaction.addWrites(write(Action.COMMIT, other));
    }
    return transaction;
  }

  private static WriteSpec.Builder write(Action action, CatalogRecord table) {
    WriteSpec.Builder write =
        WriteSpec.newBuilder()
            .setAction(action)
            .setName(table.getName())
            .setId(table.getId())
            .setVersion(table.getVersion());
    return action == Action.COMMIT ? write.setStaged(true).addPrivileges(Right.INSERT) : write;
  }

  public static UploadSpec emptyHead() {
    ObjectRef head = Blobs.object(Layout.uploadName("head"), TableHead.EMPTY.encode());
    return UploadSpec.newBuilder()
        .setName(head.getKey())
        .setSize(head.getSize())
        .setCrc32C(head.getCrc32C())
        .build();
  }

  private void poll(Plan plan, String job, boolean prepares) {
    Optional<JobStatus> status = cluster.status(job);
    status.ifPresent(known -> oracle.told(plan, known));
    if (oracle.unended().contains(job)) {
      boolean awaitsItsSeal =
          status
              .filter(
                  known -> !known.stages().isEmpty() && known.stages().getLast().finished() == 1)
              .isPresent();
      if (number <= APPENDING && awaitsItsSeal && world.chance(0.2)) {
        // It may be riding in another job's commit.
        cluster.request(
            request -> new Event.Cancel(request, new Event.Caller(plan.analyst(), false), job),
            _ -> {});
      }
      boolean commits =
          status
              .filter(known -> known.stages().size() > 1 && known.stages().getLast().running() > 0)
              .isPresent();
      if (plan.analyst().equals("bo") && number > APPENDING && commits && !revoked) {
        revoked = true;
        revokeFrom(plan);
      }
      world.after(world.between(100, 1500), () -> poll(plan, job, prepares));
    } else if (tries < MOST_TRIES
        && status.filter(JobStatus::canBeResumed).isPresent()
        && world.chance(0.8)) {
      submit(plan.again(world, "statement-" + number + "-" + ++tries), job, prepares);
    } else if (tries < MOST_TRIES
        && (prepares
            || status
                .map(JobStatus::commit)
                .filter(commit -> commit.outcome() == CommitStatus.Outcome.CONFLICT)
                .isPresent())) {
      start();
    } else {
      done = true;
    }
  }

  /**
   * A job waits for its seal only for a moment, which a revocation at a random time hardly meets.
   */
  private void revokeFrom(Plan plan) {
    CatalogRecord table =
        cluster.anyCatalog().byId(plan.spec().getTransaction().getWrites(0).getId());
    if (table != null) {
      var revocation = new Statement(world, cluster, bucket, oracle, number);
      followers.add(revocation);
      revocation.tries = MOST_TRIES;
      TransactionSpec transaction =
          TransactionSpec.newBuilder().addWrites(right(Action.REVOKE, table)).build();
      revocation.submit(
          Plan.ofTransaction(world, "revocation-" + number, "ana", transaction), null, false);
    }
  }

  private static WriteSpec.Builder right(Action action, CatalogRecord table) {
    return write(action, table)
        .setUser("bo")
        .addPrivileges(Right.SELECT)
        .addPrivileges(Right.INSERT);
  }

  private void call(Plan plan, LongFunction<Event> request, Consumer<String> then) {
    new Call(plan, request, then).send();
  }

  private final class Call {
    private final Plan plan;
    private final LongFunction<Event> request;
    private final Consumer<String> then;
    private boolean settled;

    Call(Plan plan, LongFunction<Event> request, Consumer<String> then) {
      this.plan = plan;
      this.request = request;
      this.then = then;
    }

    void send() {
      if (!settled) {
        cluster.request(request, this::replied);
        world.after(TIMEOUT_MS, this::send);
      }
    }

    private void replied(Effect reply) {
      if (settled || world.strikes(Fault.LOST_REPLY)) {
        return;
      }
      if (reply instanceof Effect.Answer(_, JobStatus status)) {
        settled = true;
        oracle.told(plan, status);
        then.accept(status.id());
      } else if (reply instanceof Effect.Refuse(_, Refusal refusal)
          && refusal.retryAfterSeconds() == 0) {
        settled = true;
        done = true;
      }
    }
  }
}
