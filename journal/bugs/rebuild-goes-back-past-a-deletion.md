# One missing copy made the rebuild go back past a deletion

**Found by.** The tester of restores, a model that wrote none of the code.

**How it showed.** The copy of the last commit, a `DROP`, was lost with the log. `--give-up-commits` went back to before
the dropped table was made, and lost another table with it.

**Cause.** The newest summary was used only if some copy had at least its number.

**Fix.** The rebuild starts from the newest summary whenever the chain ends below it.

**Test.** `RestoresTest.aSummaryStandsInForTheMissingCopyOfItsOwnCommit`.

**Cost.** None.
