package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.MarkerBody;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads the markers on one disk, and files the commits of its rounds, so that the rest of a rebuild
 * need know only of copies.
 */
final class RoundSurvey {
  /** A round may hold the largest commit, and name many more. */
  private static final int LONGEST_BYTES = CatalogObjects.MOST_BYTES + (4 << 20);

  /**
   * What a log had at some moment.
   *
   * @param base its last confirmed marker
   * @param last the last commit that it had served, or was about to
   * @param waiting those that it had sealed after that one
   */
  private record View(Optional<MarkerKey> base, CommitId last, Set<CommitId> waiting) {
    long baseNumber() {
      return base.map(MarkerKey::sequence).orElse(-1L);
    }

    /** Below its last commit, the chain of copies decides. */
    boolean lacks(CommitId commit) {
      return commit.getSequence() >= last.getSequence()
          && !commit.equals(last)
          && !waiting.contains(commit);
    }
  }

  private record Read(MarkerKey marker, View view, List<CommitId> commits) {}

  private final DiskWitness witness;
  private final Fence fence;
  private final BiConsumer<String, ByteString> noteFormat;
  private final View logged;
  private final List<Read> markers = new ArrayList<>();
  private final List<MarkerKey> damagedRounds = new ArrayList<>();

  RoundSurvey(
      State log, DiskWitness witness, Fence fence, BiConsumer<String, ByteString> noteFormat) {
    this.witness = witness;
    this.fence = fence;
    this.noteFormat = noteFormat;
    Catalog catalog = log.catalog();
    logged =
        new View(
            Optional.ofNullable(log.markers().confirmed()),
            catalog.lastServed(),
            Set.copyOf(idsOf(catalog.pending())));
  }

  /** It leaves out some commits, and replaces no copy. */
  void file(Set<CommitId> leftOut, Runnable then) {
    List<MarkerKey> stating =
        fence.listed().stream()
            .filter(marker -> marker.level() >= Rounds.FIRST_LEVEL || fence.isNews(marker))
            .filter(marker -> !marker.isFence() && marker.level() > 0)
            .toList();
    Steps.atMost(CopyChain.READ_AT_ONCE, stating, this::note, () -> fileAll(leftOut, then));
  }

  private void note(MarkerKey marker, Runnable then) {
    read(
        marker,
        found -> {
          if (found.isPresent()) {
            MarkerBody body = found.get();
            CommitId last =
                CommitId.newBuilder().setSequence(body.getSequence()).setJob(body.getJob()).build();
            View view =
                new View(MarkerKey.parse(body.getBase()), last, Set.copyOf(body.getWaitingList()));
            markers.add(new Read(marker, view, idsOf(body.getCommitsList())));
          } else if (fence.hasSpareOf(marker)) {
            damagedRounds.add(marker);
          }
          then.run();
        });
  }

  private static List<CommitId> idsOf(List<CatalogCommit> commits) {
    return commits.stream().map(commit -> commit.getSummary().getId()).toList();
  }

  private void read(MarkerKey marker, Consumer<Optional<MarkerBody>> then) {
    get(
        marker.toString(),
        body -> {
          if (body.isEmpty() && fence.hasSpareOf(marker)) {
            get(marker.spare(), then);
          } else {
            then.accept(body);
          }
        });
  }

  private void get(String key, Consumer<Optional<MarkerBody>> then) {
    witness.run(
        new Effect.Get(key, LONGEST_BYTES),
        got -> {
          ByteString bytes = ((Event.Got) got).bytes();
          noteFormat.accept(key, bytes);
          then.accept(CatalogObjects.decode(bytes, MarkerBody.parser()));
        });
  }

  /** One job can commit under one number in two histories, so the later base goes first. */
  private void fileAll(Set<CommitId> leftOut, Runnable then) {
    markers.sort(
        Comparator.comparingLong((Read read) -> -read.view().baseNumber())
            .thenComparing(read -> read.marker().toString()));
    Set<CommitId> done = new HashSet<>(leftOut);
    Steps.inTurn(
        markers.stream().filter(round -> !round.commits().isEmpty()).toList(),
        (round, next) ->
            read(
                round.marker(),
                body ->
                    Steps.atMost(
                        CopyChain.READ_AT_ONCE,
                        body.stream()
                            .flatMap(whole -> whole.getCommitsList().stream())
                            .filter(commit -> counts(round, commit.getSummary().getId()))
                            .filter(commit -> done.add(commit.getSummary().getId()))
                            .toList(),
                        this::file,
                        next)),
        then);
  }

  private void file(CatalogCommit commit, Runnable then) {
    CommitId id = commit.getSummary().getId();
    new SpareCopies(witness::run)
        .read(
            id,
            stored -> {
              ByteString bytes = stored.isEmpty() ? CatalogObjects.encode(commit) : stored;
              Steps.forAll(
                  SpareCopies.keysOf(id),
                  (key, done) -> witness.run(new Effect.Put(key, bytes), _ -> done.run()),
                  then);
            });
  }

  /**
   * A log can go back unnoticed while a round is on its way. That round was never confirmed if this
   * disk shows a log that confirmed a later marker than its base, and lacked its commit.
   */
  private boolean counts(Read round, CommitId commit) {
    return views()
        .noneMatch(view -> view.baseNumber() > round.view().baseNumber() && view.lacks(commit));
  }

  /** A view whose base is not here may be of a marker that was meant for another disk. */
  private Stream<View> views() {
    return Stream.concat(Stream.of(logged), markers.stream().map(Read::view))
        .filter(view -> view.base().filter(fence::lists).isPresent());
  }

  /** The commits that were the last ones stored, by the markers that are news to the log. */
  List<CommitId> lastStored() {
    return markers.stream()
        .filter(read -> fence.isNews(read.marker()))
        .filter(read -> read.commits().isEmpty() || counts(read, read.view().last()))
        .map(read -> read.view().last())
        .sorted(Comparator.comparingLong(CommitId::getSequence))
        .toList();
  }

  /** A round that can't be read, and of whose commits neither the log nor a later marker tells. */
  Optional<MarkerKey> unread() {
    return damagedRounds.stream()
        .filter(fence::isNews)
        .filter(
            round ->
                markers.stream().noneMatch(later -> later.view().baseNumber() >= round.sequence()))
        .max(Comparator.comparingLong(MarkerKey::sequence));
  }

  /** The rounds from which a commit's copy would be made again. */
  List<MarkerKey> holding(CommitId commit) {
    return markers.stream()
        .filter(round -> round.commits().contains(commit) && counts(round, commit))
        .map(Read::marker)
        .toList();
  }
}
