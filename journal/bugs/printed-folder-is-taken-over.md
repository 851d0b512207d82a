# One analyst could take another's folder of printed results

**Found by** a tester of the clients, a model, as a lead. A script then showed it.

**How it showed.** Bo published at `_printed-ana`, or below it. From then on every query that ana wanted printed was refused, since the folder was bo's.

**Cause.** A folder belongs to those whose outputs it holds, and that one is nearly always empty.

**Fix.** A folder named `_printed-NAME` belongs to that analyst, whatever it holds.

**Test.** `StoredOutputsTest.theFolderOfPrintedResultsBelongsToTheAnalystThatItNames`.
