# A killed put kept its room in the log, and blocked its own repeat

**Found by** a tester of the clients, a model.

**How it showed.** A put with nearly the most names was killed four times. The fifth try, like any other large put, was told that
too many puts were under way, for up to 35 minutes.

**Cause.** The log keeps the names of four such puts. A repeat ends its earlier tries when it takes hold, but needed room to begin.

**Fix.** When room is short, a put overtakes the earlier puts of its names as it begins. One that is sending is dropped once half the
room is taken, so that repeats leave room for others. A holder that has been silent for 5 s must still be fenced, so it stays,
with its folder in place of its names.

| Other option | |
|---|---|
| A sending put renews its token | A new step and a timer in every put, and the repeat would still wait out the silence |
| A put that finds no room holds its folder instead | It would end live puts of other names there |
| A put always ends earlier ones as it begins | Two puts that start together could no longer both succeed |

**Test.** Three in `PutOrderTest`, from `putsThatWereKilledWhileSendingLeaveRoomForTheirRepeatAndForOthers` on.

**Cost.** In a crowded log, a live put that is sending fails when a later put of its names begins, and not only when that is ready first.
A holder that has lost its names keeps outputs from its whole folder until a put there finishes.

Puts of other names are helped by [a later fix](killed-puts-hold-up-other-names.md).
