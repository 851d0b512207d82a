# After a copy, a day that read files of put and of a streaming writer ran again over a newer one

**Found by** a tester of the fixes, a model, who read the change and then showed it on real processes.

**How it showed.** On the bundled store, a job read one file from `put` and one upload of one part from boto3. After an exact copy, its retry ran again and exited 0.

**Cause.** Both ETags have one form, but one comes from CRCs and the other from MD5s. Only all of one kind were tried.

**Fix.** Every mixture is tried for up to eight such files. With more, a mismatch proves nothing.

**Test.** `FingerprintTest.aFewFilesMayHaveHadEtagsOfEitherKind`.

**Cost.** After a copy, a correction of the same size among more files of `put` needs a new key to replace a later day.
