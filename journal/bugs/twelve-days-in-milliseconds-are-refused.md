# A deadline of twelve days from Python was refused as no duration

**Found by** a tester of the clients, a model.

**How it showed.** `deadline=timedelta(days=12)` failed with "'1036800000ms' is not a duration".

**Cause.** Python spells a `timedelta` in milliseconds, and `Durations` took at most nine digits in any unit, to keep days from overflowing.

**Fix.** The bound is on the duration, not on its digits.

**Test.** `DurationsTest.daysMayBeSpelledInMilliseconds`, in `common/http`.
