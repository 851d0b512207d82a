# `up` left no room to replace a frozen worker

**Found by** a model that compared the manual's pages. One wanted the platform's concurrency a tenth above `--slots`, and `up` made them equal.

**How it showed.** With `--workers 1` and that worker frozen, a short query still waited after 70 s, with "the platform has no more capacity".

**Cause.** The platform counts a frozen or cut-off worker until it ends, which can take its whole life.

**Fix.** `up` gives the platform a tenth more, rounded up, and so does the manual's example. The query now succeeds 5 s after the freeze. Tests and benchmarks that build
their own clusters keep the two equal, so their figures stand.

**Test.** `RoomForLostWorkersTest`.

**Cost.** Up to a tenth more processes, and at least one, while workers are frozen, cut off or leaving. `--set platform.workers=N` restores the hard limit.
