# An append whose first day went through the shared staging path lost that path's guards

**Found by** a tester of the clients, a model.

**How it showed.** A day whose input was mended kept its first rows. Another day was staged over waiting rows, and the lost day's two tasks then exited 0 again.

**Cause.** Of two paths that feed each other, the one with the first version is taken for the table. Here that is the staging path.

**Fix.** Two of the three guards no longer ask which path is which. Any step whose result has gone nowhere takes changed input, and any key whose rows were staged again is refused.

**Test.** `RetriedAppendTest.anAppendThatBeganAtItsStagingPathTakesMendedInput` and `anAppendThatBeganAtItsStagingPathDoesNotAnswerForAnotherDaysRows`.

**What is open.** The next day can still be staged over waiting rows, so a late copy takes them and exits 0, as in
[copy-key-is-spent-on-another-days-rows](copy-key-is-spent-on-another-days-rows.md). The versions of the two paths simply alternate, whichever is the table. Guarding both
would refuse the second night of a daily job that reads a weekly table made from its output. The second test marks this as expected to fail.
