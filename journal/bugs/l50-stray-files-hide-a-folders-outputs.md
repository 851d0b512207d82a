# A thousand stray files turned a folder of outputs into a table of files

**Found by** a tester of the recorded bugs, a model.

**How it showed.** Another tool stored 1,000 files under `daily/backup/`. After the next publish, a query of `daily`
gave the sum of those files.

**Cause.** Before it marks a folder as one of files, the scheduler looks for outputs in it. It looked at only the first
page of the listing.

**Fix.** If that page has none, it goes through the whole folder, a page at a time.

**Test.** `StoredOutputsTest.norDoStrayFilesThatFillTheFirstPage`.

**Cost.** The first publish among the files of a folder waits for one request for each thousand of them. Later ones find
the mark.
