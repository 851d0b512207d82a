package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.submit.Submission;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.fixture.Workload;
import dev.mayfly.system.jobs.Gates;
import dev.mayfly.system.jobs.RandomRoutingJob;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What storage loses or damages is computed again, and a changed input fails the job. */
class LostObjectsTest {
  private static final long IN_THE_FIRST_FILE = -250;

  @TempDir static Path folder;
  @AutoClose static TestCluster cluster;

  enum Damage {
    DELETED,
    CUT_SHORT,
    BITS_FLIPPED
  }

  /** The ids from 1 to 2,000, in four files. */
  private record Routing(Gates gates) implements Workload {
    @Override
    public void prepare(ObjectStore store) throws IOException {
      for (int file = 0; file < 4; file++) {
        List<String> ids = expected().subList(500 * file, 500 * (file + 1));
        store.put("ids/" + file + ".csv", String.join("\n", ids).getBytes(UTF_8));
      }
    }

    @Override
    public Submission submission(String output) throws IOException {
      return Submission.of(
          TestJar.path(),
          RandomRoutingJob.class.getName(),
          List.of("ids/", gates.folder()),
          output);
    }

    @Override
    public List<String> expected() {
      return IntStream.rangeClosed(1, 2000).mapToObj(Integer::toString).toList();
    }
  }

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, spec -> spec.workers(2));
  }

  @ParameterizedTest
  @EnumSource
  void aCheckpointIsComputedAgain(Damage damage) throws Exception {
    Counting counting = Counting.of(folder, 1).withStoredState().holdingFrom(0);
    RunningJob job = cluster.submit(counting);
    job.awaitCheckpointAt(counting.middle(0));
    long pid = counting.pid(0);
    cluster.signalWorker(pid, "STOP");

    inflict(damage, job.keys().stream().filter(key -> key.endsWith(".state")).toList());
    cluster.signalWorker(pid, "KILL");
    counting.release();

    assertThat(job.awaitExact(counting).counts().rollbacks()).isPositive();
    assertThat(counting.starts(0).getLast().position()).isZero();
  }

  /** Consumers that had finished must run again too, or ids would be missing and doubled. */
  @ParameterizedTest
  @EnumSource
  void aRandomlyRoutedSegmentIsComputedAgainWithAllThatReadIt(Damage damage) throws Exception {
    Gates gates = Gates.in(folder);
    gates.close(1);
    RunningJob job = routeWithOneProducerHeld(gates);
    cluster.killEveryWorker();
    gates.open(IN_THE_FIRST_FILE);
    job.await(
        "one consumer is left",
        status -> status.stages().getLast().finished() == RandomRoutingJob.CONSUMERS - 1);
    Eventually.until("that consumer is held", () -> gates.reached(1));

    inflict(damage, job.audit().results().getFirst().segments());
    cluster.killEveryWorker();
    gates.openAll();

    assertThat(job.awaitExact(new Routing(gates)).counts().rollbacks()).isPositive();
    assertThat(job.audit().results())
        .filteredOn(result -> result.stage() == 1)
        .hasSizeGreaterThanOrEqualTo(2 * RandomRoutingJob.CONSUMERS - 1);
  }

  @ParameterizedTest
  @EnumSource
  void unsealedOutputIsComputedAgain(Damage damage) throws Exception {
    Counting counting = Counting.of(folder, 3).holdingFrom(2);

    RunningJob job = damageOutput(damage, counting);

    assertThat(job.awaitExact(counting).counts().rollbacks()).isOne();
    assertThat(job.audit().results()).hasSize(4);
  }

  /** Output of so many files is not read, so only its ETags can show the damage. */
  @Test
  void oneDamagedFileAmongManyIsFoundWithoutReadingTheOthers() throws Exception {
    String reads = "mayfly_storage_calls_seconds_count{operation=\"get\"";
    double before = cluster.metric(reads);
    Counting counting = Counting.of(folder, 100).holdingFrom(99);

    RunningJob job = damageOutput(Damage.BITS_FLIPPED, counting);

    assertThat(job.awaitExact(counting).counts().rollbacks()).isOne();
    assertThat(cluster.metric(reads) - before).isBetween(1.0, 10.0);
  }

  /** The size and the ETag stay as they were, and the scheduler fetches none of the files. */
  @Test
  void oneFileAmongManyThatRotsOnTheStoresDiskIsComputedAgain() throws Exception {
    Counting counting = Counting.of(folder, 100).holdingFrom(99);
    RunningJob job = cluster.submit(counting);
    job.awaitFinished(2);
    cluster.rot(job.audit().results().getFirst().segments().getFirst());
    counting.release();

    assertThat(job.awaitExact(counting).counts().rollbacks()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void anInputThatChangesMidJobFailsIt(Damage damage) throws Exception {
    Gates gates = Gates.in(folder);
    RunningJob job = routeWithOneProducerHeld(gates);

    inflict(damage, List.of("ids/0.csv"));
    cluster.killEveryWorker();
    gates.openAll();

    assertThat(job.awaitFailure().message())
        .contains("ids/0.csv")
        .containsAnyOf("changed", "deleted");
  }

  private static RunningJob routeWithOneProducerHeld(Gates gates) throws Exception {
    gates.close(IN_THE_FIRST_FILE);
    RunningJob job = cluster.submit(new Routing(gates));
    job.awaitFinished(3);
    Eventually.until("a producer is held", () -> gates.reached(IN_THE_FIRST_FILE));
    return job;
  }

  private static RunningJob damageOutput(Damage damage, Counting counting) throws Exception {
    RunningJob job = cluster.submit(counting);
    job.awaitFinished(2);
    inflict(damage, job.audit().results().getFirst().segments());
    counting.release();
    return job;
  }

  private static void inflict(Damage damage, List<String> keys) throws IOException {
    assertThat(keys).isNotEmpty();
    ObjectStore store = cluster.store();
    for (String key : keys) {
      byte[] bytes = store.get(key);
      switch (damage) {
        case DELETED -> store.delete(List.of(key));
        case CUT_SHORT -> store.put(key, Arrays.copyOf(bytes, bytes.length / 20));
        case BITS_FLIPPED -> {
          // Often enough to hit each consumer's part of a segment.
          for (int at = 100 % bytes.length; at < bytes.length; at += 100) {
            bytes[at] ^= 1;
          }
          store.put(key, bytes);
        }
      }
    }
  }
}
