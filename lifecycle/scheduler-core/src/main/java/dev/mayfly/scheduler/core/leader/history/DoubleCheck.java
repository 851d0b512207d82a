package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.Event;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks files on the disk that the log vouches for, in two trips to the store. A check that lies
 * between a new marker and its listing would take three. So the files are checked while the marker
 * is written, and asked for again while it is listed. As in three trips, only a store that changes
 * its disk and changes back between two requests goes unnoticed. The model is {@code disks.pml}.
 */
public final class DoubleCheck {
  /** Work in storage that passes on its result, unless it is no longer wanted. */
  public interface Look extends Consumer<Consumer<Event.Checked>> {}

  private final Vouching vouching;
  private final Look whole;
  private final BooleanSupplier unbroken;
  private final Consumer<Optional<Event.Checked>> then;
  private Event.@Nullable Checked first;
  private Event.@Nullable Checked second;
  private @Nullable MarkerKey marker;
  private boolean confirmed;
  private boolean listedAfterFirst;
  private boolean ended;

  /** How many listings had begun when the first look ended. */
  private long listingsBefore;

  private DoubleCheck(Vouching vouching, Look whole, Consumer<Optional<Event.Checked>> then) {
    this.whole = whole;
    this.vouching = vouching;
    this.then = then;
    unbroken = vouching.unbroken();
  }

  /**
   * Calls back with what is lost, or with nothing if another disk may have answered. That can be as
   * soon as the marker's confirmation is proposed: see {@link Vouching#markAhead}.
   */
  public static void run(
      Vouching vouching, Look whole, Look present, Consumer<Optional<Event.Checked>> then) {
    new DoubleCheck(vouching, whole, then).start(present);
  }

  private void start(Look present) {
    vouching.await(
        new Vouching.Waiter() {
          @Override
          public void written(MarkerKey written) {
            if (marker == null) {
              marker = written;
              present.accept(DoubleCheck.this::secondEnded);
            }
          }

          @Override
          public void proposed(MarkerKey written, MarkerListing listing) {
            confirmed = true;
            listedAfterFirst |= first != null && listing.number() > listingsBefore;
            if (marker == null && first != null && !listedAfterFirst) {
              listAgain(written);
            }
            written(written);
            advance();
          }
        });
    whole.accept(this::firstEnded);
  }

  private void firstEnded(Event.Checked result) {
    first = result;
    listingsBefore = vouching.listings();
    if (marker != null) {
      listAgain(marker);
    }
  }

  /** The marker's own listing began too early. */
  private void listAgain(MarkerKey written) {
    vouching.look(
        () -> {
          if (vouching.lastListingShows(written)) {
            listedAfterFirst = true;
            advance();
          } else {
            end(Optional.empty());
          }
        });
  }

  private void secondEnded(Event.Checked result) {
    second = result;
    advance();
  }

  private void advance() {
    if (first == null || second == null || !confirmed || !listedAfterFirst) {
      return;
    }
    if (first.lostKeys().isEmpty() && second.lostKeys().isEmpty()) {
      conclude(first);
    } else {
      // Either look may have met another disk, which must not cost a task its work.
      whole.accept(found -> vouching.look(() -> conclude(found)));
    }
  }

  private void conclude(Event.Checked found) {
    end(Optional.of(found).filter(_ -> unbroken.getAsBoolean()));
  }

  private void end(Optional<Event.Checked> result) {
    if (!ended) {
      ended = true;
      then.accept(result);
    }
  }
}
