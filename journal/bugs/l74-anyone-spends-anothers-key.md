# A user with no rights spent the key of another user's load

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** eve sent `DROP TABLE IF EXISTS` under the key of ana's next load, which was then refused for good.

**Cause.** A key could be spent once in the whole catalog, by anyone.

**Fix.** An untrusted user's commit binds only those who share its work. For anyone else the key has a next turn, with a mark of its own.
[The options are with the design](../rights-over-time.md).

A statement then still waited while a stranger's job ran under its key. Now it takes the key, unless the stranger's commit would count for it.

At first it also waited if its own commit would bind the stranger, as that of a trusted user or of the owner of the stranger's schema does, since the stranger's job is then refused. But that let anyone hold up a nightly load.
There are only three ways:

| Way | |
|---|---|
| The statement waits | A user with no part in the work decides when it runs |
| It commits, and so does the stranger's job, at the key's next turn | That is another write under a key that is spent for everyone |
| **It commits, and the stranger's job is refused** | Chosen. The two overlap, so either order is right, and the stranger would get the same answer had he come a moment later. If the statement fails, his job goes on |

**Test.** `SharedKeysTest`. Its two tests of overtaking were seen to fail without the last change.

**Cost.** It needs level 6. A job that is overtaken and refused loses its work. A lookup takes one more mark for each stranger. A colleague's retry of a statement that had nothing to do, and
again has nothing to do, is not called a repeat the first time.
