# A query of no table hid its errors from its own user

**Found by** `TrinoClientsTest.aQueryTimeoutEndsOnlyWhatOutlastsIt`, which failed. No release had it.

**Cause.** To hide how many files a view's table has, every untrusted job with no transaction was concealed. But a query of constants has none either.

**Fix.** Only the job that lists files is concealed. A user who gives a query that name only hides it from themselves. The test is unchanged, and the fix costs nothing.
