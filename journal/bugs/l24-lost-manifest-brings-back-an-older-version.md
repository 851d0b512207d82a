# If an output's newest manifest was lost, readers took the version before it

**Found by.** The tester of recorded bugs, a model that wrote none of the code.

**How it showed.** Storage lost the manifest of a confirmed append. A query left out that day, and the next append
published a total without it.

**Cause.** Readers believed the listing, and nothing compared it with the log.

**Fix.** If a plan reads a version below the log's newest, the leader looks at the path, and refuses the job if the
newest is gone. `get` asks the leader the same. Replacing or removing the output still works.

An output that lost its only manifest was still silently missing from its folder. A reader of a folder now asks the leader
which outputs the log knows there. `rm` of an output with a lost manifest no longer says which version it has read, since the
log may know a later one. `OutputPathsTest.anOutputThatLosesItsOnlyManifestFailsItsFolderUntilItIsRemoved` covers both.
That costs one request for each location of outputs, and an output that another tool deletes must also be removed with `rm`.

**Test.** `JobLifecycleTest.anOutputWhoseNewestManifestIsLostIsNotReadAsAnEarlierVersion`.

**Cost.** One request for each output that `get` reads.
