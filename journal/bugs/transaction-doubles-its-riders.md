# A transaction of inserts doubled other jobs' rows

**How it showed.** A model that tested tables sent keyed inserts beside `BEGIN; INSERT ...; INSERT ...; COMMIT` on one table, with no faults. Of 698 inserts, 149 were in the table twice.

**Cause.** Transactions and commits in groups were built at the same time. The transaction's commit stage added the files that other jobs offered, but built its result
with a constructor that assumed no offers. So those jobs were not sealed with it, and committed again.

**Fix.** It reports them, and that constructor is gone, so every commit stage must state what it took. `OffersTest` covers it. No release had the bug.
