package dev.mayfly.simulation.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.Offer;
import dev.mayfly.proto.Rider;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.StagedTable;
import dev.mayfly.proto.Survivors;
import dev.mayfly.protocol.Bundles;
import dev.mayfly.protocol.Layout;
import dev.mayfly.simulation.job.Blobs;
import dev.mayfly.simulation.job.LaterStages;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.job.Row;
import dev.mayfly.simulation.job.StageCode;
import dev.mayfly.simulation.job.TableHead;
import dev.mayfly.simulation.world.Branch;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One attempt's rows: what it restores, what each step adds, and what a checkpoint holds. */
final class TaskData {
  /** Close to the longest key that S3 allows. */
  private static final String LONG_NAME = "_".repeat(900);

  /** An object is missing, or fails its checksum. */
  static final class LostObject extends RuntimeException {
    private static final long serialVersionUID = 1;

    final String key;

    LostObject(String key) {
      super(key, null, false, false);
      this.key = key;
    }
  }

  /** A checkpoint, and the objects that must be stored before it is sent. */
  record Snapshot(Checkpoint checkpoint, Map<String, ByteString> objects) {}

  final StageCode code;
  private final Platform platform;
  private final Grant grant;
  private final String jobFolder;
  private final String attemptFolder;
  private final Map<Integer, List<Row>> inputByRoute = new HashMap<>();
  private final List<ObjectRef> kept;
  private List<Row> held = new ArrayList<>();
  private final List<TableHead> bases = new ArrayList<>();
  private List<String> inputKeys = List.of();
  private int names;
  private final Map<String, ByteString> logged = new HashMap<>();
  private int logRoom;

  TaskData(Platform platform, Grant grant, String worker) {
    this.platform = platform;
    this.grant = grant;
    code = StageCode.decode(grant.getCode());
    jobFolder = Layout.jobFolder(grant.getLease().getJob());
    attemptFolder = Layout.attemptFolder(grant.getLease().getToken(), worker);
    kept = new ArrayList<>(grant.getHead().getKeptList());
    grant.getLoggedList().forEach(segment -> logged.put(segment.getKey(), segment.getContent()));
    logRoom = grant.getLogBytes();
  }

  /** Reads the JAR, the input and the saved state. It may be repeated. */
  void restore() {
    var _ = read(grant.getJar());
    var _ = read(grant.getPayload());
    inputByRoute.clear();
    for (int i = 0; i < grant.getInputsCount(); i++) {
      List<ObjectRef> segments = segmentsIn(grant.getInputs(i));
      List<String> keys = segments.stream().map(ObjectRef::getKey).toList();
      inputKeys = keys;
      platform.checks.reading(grant.getLease().getToken(), i, keys);
      for (Row row : rowsOf(segments.stream().flatMap(this::unbundled).toList())) {
        inputByRoute
            .computeIfAbsent(
                code.merges() ? row.route() % code.positions() : row.route(),
                _ -> new ArrayList<>())
            .add(row);
      }
    }
    held = Row.decode(read(grant.getHead().getState()));
    bases.clear();
    grant
        .getBasesList()
        .forEach(
            base ->
                bases.add(
                    base.hasHead()
                        ? TableHead.decode(read(base.getHead().getKey(), _ -> true))
                        : TableHead.EMPTY));
  }

  void step(int position) {
    if (!bases.isEmpty()) {
      return;
    }
    if (code.merges()) {
      held.addAll(inputByRoute.getOrDefault(position, List.of()));
      return;
    }
    List<Integer> values =
        grant.getInputsCount() == 0
            ? List.of(Plan.sourceValue(grant.getPayload(), position))
            : inputByRoute.getOrDefault(position, List.of()).stream().map(Row::value).toList();
    for (int value : values) {
      int route = platform.world.between(0, code.positions() - 1);
      held.add(new Row(Row.through(grant.getLease().getStage(), value), route));
    }
  }

  /** Takes back the rows in kept objects, for the last checkpoint. It may be repeated. */
  void gather() {
    held.addAll(rowsOf(kept));
    kept.clear();
  }

  Snapshot snapshot(long position, boolean finished) {
    Checkpoint.Builder checkpoint = Checkpoint.newBuilder().setPosition(position);
    Map<String, ByteString> objects = new LinkedHashMap<>();
    StageCode.Holding holding = finished ? StageCode.Holding.SEGMENTS : code.holding();
    if (!held.isEmpty()) {
      ByteString bytes = Row.encode(held);
      switch (holding) {
        case SEGMENTS -> {
          for (List<Row> rows :
              code.wide() ? held.stream().map(List::of).toList() : List.of(held)) {
            String suffix = code.wide() ? LONG_NAME : ".rows";
            checkpoint.addSegments(segment(Row.encode(rows), suffix, objects));
          }
          held.clear();
        }
        case KEPT_OBJECTS -> {
          kept.add(write(bytes, ".kept", objects));
          held.clear();
        }
        case INLINE_STATE -> checkpoint.setState(Blob.newBuilder().setInline(bytes));
        case STORED_STATE -> {
          String name = write(bytes, ".state", objects).getKey().substring(jobFolder.length());
          checkpoint.setState(Blobs.stored(name, bytes));
        }
      }
    }
    if (grant.getIntermediate()
        && checkpoint.getSegmentsCount() > 0
        && checkpoint.getSegmentsList().stream().noneMatch(ObjectRef::hasContent)
        && platform.world.chance(0.3)) {
      List<ObjectRef> members = List.copyOf(checkpoint.getSegmentsList());
      ObjectRef list = write(ByteString.copyFrom(Bundles.list(members)), ".bundle", objects);
      checkpoint.clearSegments().addSegments(Bundles.of(list, members));
    }
    if (finished && !bases.isEmpty()) {
      commit(checkpoint, objects);
    } else if (finished && !grant.getPayload().getInline().isEmpty()) {
      ByteString bytes = ByteString.copyFromUtf8("a payload from " + attemptFolder);
      Blob stored = keep(bytes, checkpoint, objects);
      Blob mended = keep(Plan.MENDED_INPUT, checkpoint, objects);
      checkpoint.addAllPlan(
          LaterStages.plan(platform.world, grant.getPayload().getInline(), stored, mended));
    }
    return new Snapshot(checkpoint.addAllKept(kept).build(), objects);
  }

  private Blob keep(
      ByteString payload, Checkpoint.Builder result, Map<String, ByteString> objects) {
    ObjectRef pack = write(payload, ".payloads", objects);
    result.addKept(pack);
    return Blobs.stored(pack.getKey().substring(jobFolder.length()), payload);
  }

  private void commit(Checkpoint.Builder result, Map<String, ByteString> objects) {
    // A commit that reports no rows has none that a roll-back could take.
    StagedCommit.Builder staged = StagedCommit.newBuilder().setRows(1);
    if (grant.getBases(0).getOfferOnly()) {
      Offer.Builder offer = Offer.newBuilder();
      if (platform.world.chance(0.9)) {
        offer.setContent(TableHead.EMPTY.with(inputKeys).encode()).addAllAdded(inputKeys);
      }
      result.setStaged(staged.setOffer(offer));
      return;
    }
    String payload = grant.getPayload().getInline().toStringUtf8();
    long read = payload.isEmpty() ? 0 : Long.parseLong(payload);
    boolean conflict = read != 0 && Math.abs(read) != grant.getBases(0).getVersion();
    staged.setConflict(conflict ? "it has moved" : "");
    for (int i = 0; i < bases.size(); i++) {
      StagedTable.Builder table =
          StagedTable.newBuilder().setBaseVersion(grant.getBases(i).getVersion());
      if (!conflict) {
        List<String> files = inputKeys;
        if (i > 0) {
          ObjectRef own =
              write(ByteString.copyFromUtf8("rows"), TableHead.OF_SECOND_TABLE, objects);
          result.addSegments(own);
          files = List.of(own.getKey());
        }
        TableHead next = (read < 0 ? TableHead.EMPTY : bases.get(i)).with(files);
        for (Rider rider : grant.getBases(i).getRidersList()) {
          if (platform.world.chance(0.9)) {
            next = next.with(TableHead.decode(rider.getOffer()).files());
            staged.addRiders(rider.toBuilder().clearOffer());
          }
        }
        ObjectRef head = write(next.encode(), ".head", objects);
        result.addSegments(head);
        table.setHead(head.getKey()).addAllAdded(files);
        if (read < 0) {
          ObjectRef list = write(bases.get(i).asReleaseList(), ".released", objects);
          result.addSegments(list);
          table.addReleaseLists(list.getKey());
          if (grant.getBases(i).getWantsSurvivors()) {
            table.setSurvivors(
                Survivors.newBuilder()
                    .setFromVersion(table.getBaseVersion() + 1)
                    .setAllRows(bases.get(i).files().isEmpty()));
          }
        }
      }
      staged.addTables(table);
    }
    result.setStaged(staged);
  }

  /** A few jobs fill all their room in the log, so that the leader has to store what they wrote. */
  private ObjectRef segment(ByteString rows, String suffix, Map<String, ByteString> objects) {
    if (rows.size() > logRoom || platform.world.chance(grant.getIntermediate() ? 0.4 : 0.03)) {
      return write(rows, suffix, objects);
    }
    boolean fills = grant.getIntermediate() && jobFolder.hashCode() % 32 == 0;
    ByteString bytes = fills ? Row.padded(rows, logRoom) : rows;
    logRoom -= bytes.size();
    return write(bytes, suffix, new HashMap<>()).toBuilder().setContent(bytes).build();
  }

  private ObjectRef write(ByteString bytes, String suffix, Map<String, ByteString> objects) {
    String key = jobFolder + attemptFolder + ++names + suffix;
    objects.put(key, bytes);
    return Blobs.object(key, bytes);
  }

  private List<ObjectRef> segmentsIn(Blob list) {
    try {
      return SegmentList.parseFrom(read(list)).getSegmentsList().stream()
          .map(ListedSegment::getObject)
          .toList();
    } catch (LostObject lost) {
      platform.world.reachIf(platform.bucket.wasDamaged(lost.key), Branch.SEGMENT_LIST_LOST);
      throw lost;
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Stream<ObjectRef> unbundled(ObjectRef entry) {
    if (!entry.hasBundle()) {
      return Stream.of(entry);
    }
    String key = entry.getKey();
    platform.world.reachIf(platform.bucket.wasDamaged(key), Branch.BUNDLE_LOST);
    ByteString list = read(key, bytes -> Blobs.object(key, bytes).getCrc32C() == entry.getCrc32C());
    platform.world.reach(code.merges() ? Branch.BUNDLE_MERGED : Branch.BUNDLE_READ);
    return segmentsIn(Blob.newBuilder().setInline(list).build()).stream();
  }

  private List<Row> rowsOf(List<ObjectRef> objects) {
    List<Row> rows = new ArrayList<>();
    for (ObjectRef object : objects) {
      String key = object.getKey();
      rows.addAll(Row.decode(read(key, bytes -> Blobs.object(key, bytes).equals(object))));
    }
    return rows;
  }

  private ByteString read(Blob blob) {
    String name = blob.getStored().getName();
    return blob.hasStored()
        ? read(jobFolder + name, bytes -> Blobs.stored(name, bytes).equals(blob))
        : blob.getInline();
  }

  private ByteString read(String key, Predicate<ByteString> intact) {
    platform.world.reachIf(
        logged.containsKey(key),
        code.merges() ? Branch.LOGGED_SEGMENT_MERGED : Branch.LOGGED_SEGMENT_READ);
    return Optional.ofNullable(logged.get(key))
        .or(() -> platform.bucket.get(key))
        .filter(intact)
        .orElseThrow(() -> new LostObject(key));
  }
}
