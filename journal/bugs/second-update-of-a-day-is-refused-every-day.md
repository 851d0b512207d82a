# The second of two daily updates was refused every day

**Found by** a tester of the fixes, a model. The [levels](../what-a-step-takes.md) had brought it in, and no release had it.

**How it showed.** `orders/DAY` and `returns/DAY` each took a column from `customers`, and two jobs then added them to two of its columns. All ran in order, and the second was always refused.
So were sign-ups that took their referrer's region, and two feeds that were merged by `max`.

**Cause.** The versions and levels were those of a [late update](late-update-by-left-join-drops-a-day.md).

**Fix.** The [record of columns](../where-columns-come-from.md) tells them apart.

**Test.** `DailyUpdatesTest`, with the shapes "orders and returns", "two feeds of one column", "two feeds that are grouped in" and "sign-ups with a referrer's region".
