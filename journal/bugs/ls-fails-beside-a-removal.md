# `ls` failed if an output was removed meanwhile

**Found by** a tester of the clients, a model.

**How it showed.** Beside a loop of printed queries, each of which publishes and removes an output, 1 of 24 runs of `ls` said "nothing is published".

**Cause.** It listed the folder, and then required a manifest at each path.

**Fix.** It leaves out an output that has gone. `get` of a folder still fails then, since it would otherwise deliver a set of outputs that may never have existed.

**Test.** `LocationsTest.anOutputThatIsRemovedDuringAListingIsLeftOut`.
