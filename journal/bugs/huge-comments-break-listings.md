# Huge comments on public tables broke other users' questions about the catalog

**Found by** a model that read the code.

**How it showed.** With 38 comments of 900,000 characters, a question for every column's comment failed, as JDBC's `getColumns` does with no schema.
One that read no comment still worked with 150, but with 560 it ran its planner out of memory.

**Cause.** Each question held every table's head, put every comment in its plan, and had to fit in one answer.

**Fix.** A listing keeps no head, and has comments only if the query reads them. If its rows may pass what one answer holds, a gateway's planner streams them to files, and the
question becomes an ordinary job with pages. That also serves a catalog that is merely large.

A tester found that a statement which waits for room stored its listing again at every poll, 421 MB in 40 s. Its later plans now find the first folder by a note, which `StoredListingsTest` checks.
Writing the same files again was the other way, but two planners that saw different catalogs would mix their rows.

| Other way | Why not |
|---|---|
| A limit on a comment, or on a table's comments | It refuses what 0.5.0 took, and more tables do the same harm |
| Cutting the longest comments | A condition on them would give a wrong answer |
| A job with the rows in its plan | The planner would still hold them all |

**Still open.** Such a listing must be written within the limit on planning time. A trusted user's command plans by itself and has nobody to delete the files, so it
still refuses over 32 MiB of comments, and names the schema with the most.

**Test.** `HiddenValuesTest.anothersHugeCommentsFailNoQuestion`. It asserted the failure before, and its last part, without a gateway, is marked as expected to fail.
With 300 such comments, the query of `getColumns` took 9 s for its 270 MB.

**Cost.** A question about over 50,000 columns or so needs a worker, and its files stay for an hour.
