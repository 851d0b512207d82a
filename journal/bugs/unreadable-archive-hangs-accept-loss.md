# An unreadable copy of a manifest kept `accept-loss` from ending

**Found by** a tester of the fixes, a model.

**How it showed.** A policy denied reads under `archive/`, where an operator had copied an output. `accept-loss` tried that manifest every 5 s, and the cluster stayed refused. 0.3.0 accepts the loss.

**Cause.** [The survey of every output](unknown-path-keeps-a-manifest-without-files.md) passed over a denied listing of the bucket, but not a denied read.

**Fix.** A path that only the listing names is left alone if it can't be read. At a path that the log knows, the survey still waits, since taking a denial for a loss would hide a good result.

**Test.** `OutputSurveyTest.aDenialIsPassedOverOnlyAtAPathThatTheLogDoesNotKnow`.
