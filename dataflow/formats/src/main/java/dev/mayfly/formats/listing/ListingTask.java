package dev.mayfly.formats.listing;

import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.FileList;
import dev.mayfly.formats.file.Share;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The one stage of a job that lists a large table for a client that is planning. A task that runs
 * out of time says which ranges it has left, so that another job can spread them over more workers.
 */
public final class ListingTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  /** With eight pages in flight for each, these list 8 million files of S3 in a few seconds. */
  private static final int MOST_TASKS = 64;

  /** Ranges are uneven, so each task gets several that lie far apart. */
  private static final int RANGES_IN_A_TASK = 2;

  private static final Duration LONGEST = Duration.ofSeconds(15);

  /** Bounds a task's memory, where files don't make runs. */
  private static final int MOST_ENTRIES = 200_000;

  private final String bucket;
  private final Likeness likeness;
  private transient @Nullable TaskContext context;
  private transient @Nullable Survey survey;
  private transient long startedAtNanos;

  private ListingTask(String bucket, Likeness likeness) {
    this.bucket = bucket;
    this.likeness = likeness;
  }

  /**
   * Plans a job, each of whose output files {@link #read} can read.
   *
   * @param bucket {@code s3://BUCKET/}, or nothing for the cluster's own
   * @param lister lists that bucket. Its keys, the ranges and the results don't name the bucket
   */
  public static TaskGraph plan(
      String bucket, List<KeyRange> ranges, Likeness likeness, FileLister lister, int slots)
      throws IOException {
    int most = Math.clamp(slots, 1, MOST_TASKS);
    List<KeyRange> pieces = new RangeDivider(lister).divide(ranges, most * RANGES_IN_A_TASK);
    List<TaskGraph.Task> tasks = new ArrayList<>();
    for (int task = 0; task < Math.min(most, pieces.size()); task++) {
      List<KeyRange> own =
          IntStream.iterate(task, i -> i < pieces.size(), i -> i + most)
              .mapToObj(pieces::get)
              .toList();
      tasks.add(new TaskGraph.Task(0, 1, 0, KeyRange.encode(own)));
    }
    var stage =
        new TaskGraph.Stage("list files", new ListingTask(bucket, likeness), List.of(), tasks, 0);
    return new TaskGraph(List.of(stage), "listing", List.of());
  }

  /** What one task found. */
  public static Survey.Result read(byte[] output) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(output));
    List<KeyRange> left = KeyRange.decode(in);
    return new Survey.Result(FileList.decode(in.readAllBytes()).files(), left);
  }

  @Override
  public void restore(TaskContext task) throws IOException {
    context = task;
    startedAtNanos = System.nanoTime();
    FileLister inBucket =
        (prefix, after, wanted) ->
            task.lister().list(bucket + prefix, bucket + after, wanted).stream()
                .map(
                    file ->
                        new InputFile(
                                file.key().substring(bucket.length()), file.size(), file.etag())
                            .modifiedAt(file.modifiedMs()))
                .toList();
    var payload = new DataInputStream(new ByteArrayInputStream(task.payload()));
    survey = new Survey(KeyRange.decode(payload), likeness, inBucket);
  }

  @Override
  public boolean step() throws IOException {
    TaskContext task = Objects.requireNonNull(context);
    Survey own = Objects.requireNonNull(survey);
    long allowedNanos = Math.min(LONGEST.toNanos(), task.lifetime().toNanos() / 4);
    if (own.step()
        && own.result().found().size() < MOST_ENTRIES
        && System.nanoTime() - startedAtNanos < allowedNanos) {
      return true;
    }
    List<InputFile> found = own.result().found();
    ObjectWriter out = task.createSegment("listing");
    out.write(KeyRange.encode(own.result().left()));
    out.write(new FileList(found, Share.ALL, 1).encode());
    var _ = out.finish(InputFile.count(found));
    return false;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public void snapshot(Snapshot snapshot) {
    // It is short, so a successor starts again.
  }
}
