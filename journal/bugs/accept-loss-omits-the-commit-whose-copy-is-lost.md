# `accept-loss` does not name the commit whose own copy is lost

This bug is open. No fix has been tried, and it has no test yet.

**Found by** the tester of the later fixes, a model.

**How it showed.** The log and one commit's copy were lost. `--give-up-commits` gave up that insert and the next, and printed only the next.

**Cause.** `CatalogRecovery.nameLostCommits` goes by the copies that exist and the log's jobs. The next copy's `previous` and the key's mark both name the lost one.
