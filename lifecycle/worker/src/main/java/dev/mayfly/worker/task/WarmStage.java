package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.Segment;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.SegmentList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;

/**
 * What the tasks of one stage share on one worker, for as long as its inputs stay the same and its
 * job is not rolled back, which can put another plan in its place.
 */
final class WarmStage {
  private final String job;
  private final int stage;
  private final int epoch;
  private final List<Blob> inputBlobs;
  private final List<List<Segment>> inputs = new ArrayList<>();
  private final Map<String, ByteString> notes = new HashMap<>();
  private final Map<String, Object> shared = new HashMap<>();

  WarmStage(Grant grant) {
    job = grant.getLease().getJob();
    stage = grant.getLease().getStage();
    epoch = grant.getEpoch();
    inputBlobs = grant.getInputsList();
  }

  boolean serves(Grant grant) {
    return grant.getLease().getJob().equals(job)
        && grant.getLease().getStage() == stage
        && grant.getEpoch() == epoch
        && grant.getInputsList().equals(inputBlobs);
  }

  /** The lists that are still to be fetched and passed to {@link #addInput}, in order. */
  List<Blob> missingInputs() {
    return inputBlobs.subList(inputs.size(), inputBlobs.size());
  }

  void addInput(byte[] segmentList, Reads reads)
      throws IOException, InterruptedException, ExecutionException {
    List<Segment> segments = new ArrayList<>();
    BundleReader.forEachSegment(
        SegmentList.parseFrom(segmentList).getSegmentsList(),
        reads,
        listed -> {
          segments.add(new Segment(ObjectRefs.toObject(listed.getObject()), listed.getOrigin()));
          notes.putIfAbsent(listed.getObject().getKey(), listed.getObject().getNote());
        },
        noted -> notes.put(noted.getKey(), noted.getNote()));
    inputs.add(List.copyOf(segments));
  }

  List<Segment> input(int index) {
    return inputs.get(index);
  }

  ByteString note(Segment segment) {
    return notes.getOrDefault(segment.object().key(), ByteString.EMPTY);
  }

  @SuppressWarnings("unchecked") // A name has one type within a stage's code.
  synchronized <T> T shared(String name, Callable<T> loader) throws Exception {
    // Not computeIfAbsent: a loader may ask for another shared value.
    T value = (T) shared.get(name);
    if (value == null) {
      value = loader.call();
      shared.put(name, value);
    }
    return value;
  }
}
