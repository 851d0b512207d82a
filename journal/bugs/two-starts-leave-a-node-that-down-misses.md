# Two starts of one node left a process that `down` missed

**Found by** a tester of the operator's tools, a model.

**How it showed.** `up` and `start scheduler-1` ran at once, and both failed, though one scheduler ran. `down` left it, and every later `up` found its port taken.
The tester also saw `up` decline to start a dead node unless it repeated the first `--base-port`.

**Cause.** Only `up` took a lock. Both commands spawned a process, and the loser's clean-up deleted the pid file.

**Fix.** Each node has a lock, which `up`, `start`, `stop` and `down` hold while they change it. One lock for the folder would have made starts of different
nodes wait for each other. `kill`, `pause` and `resume` change no pid file, and take none. The first port is no longer compared as an option.

**Test.** `RacingStartsTest` and `FolderTest.theFirstPortIsNoOptionThatALaterUpMustRepeat`.
