# A user with no rights spent the key of another user's load

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** eve sent `DROP TABLE IF EXISTS` under the key of ana's next load, which was then refused for good.

**Cause.** A key could be spent once in the whole catalog, by anyone.

**Fix.** An untrusted user's commit binds only those who share its work. For anyone else the key has a next turn, with a mark of its own.
[The options are with the design](../rights-over-time.md).

A statement then still waited while a stranger's job ran under its key. Now it takes the key, if neither job's commit would bind the other.

**Still open.** It waits if its own commit would bind the stranger, as that of a trusted user or of the owner of the stranger's schema would.
Taking the key there too was built, and a test showed that it fails the stranger's job, which had come first and was sound.
No order avoids both: if that statement commits first, the stranger's is another write under a spent key, which must be refused.
`SharedKeysTest.aStrangersRunningJobDoesNotDelayAStatement` shows this, and is marked as expected to fail.

**Test.** `SharedKeysTest`.

**Cost.** It needs level 6. A lookup takes one more mark for each stranger. A colleague's retry of a statement that had nothing to do, and
again has nothing to do, is not called a repeat the first time.
