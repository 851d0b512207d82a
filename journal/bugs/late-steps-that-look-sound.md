# Late steps on outputs that look like sound ones

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**These are open.** Each loses or doubles a day with exit 0, and each sends the same requests as a workflow that the manual promises to run.
A refusal for each was put into `KeyPolicy`, and 44 of the scheduler's tests of retries were run with it.

| What goes wrong | The refusal that was tried | What came of it |
|---|---|---|
| A key that 0.4.0 had forgotten runs again, over a newer day | A new key may not replace a path whose first version is not known | Three tests failed, among them a nightly append that outlasts its history |
| With `--allow-loop`, a late copy drops a day | The option excuses shared paths, but no old version | It stops the late copy, and no other test failed. But a lookup that was made from an old total is an old version too, and the option exists for that |
| A late step reads a staging path that days share | A step may not read a path that several keys have written | Two tests failed, since every total is such a path |
| A late step or a rerun reads a total that went through `get` and `put` | A step that reads only files may not replace a path | Eight tests failed |

Comparing a put's bytes with published ones was [weighed before](k9-k10-loops-that-cannot-be-told-apart.md), and not built. `--lookup` now names the one path that a workflow
needs excused, so its late copy is refused. `RetriedAppendTest.aDeclaredLookupMayBeOldButALateCopyIsStillRefused` shows that. `--allow-loop` still excuses everything, since that is what it declares.

The same option could let the third refusal through, if that only met an append which reads a version of a shared path that another key has already added to its output. That was weighed and not built.
It would stop every nightly append that joins a weekly lookup until its command was changed, and it would still let the first late step take the wrong day.

**Tests.** The first five of `OpenRetryBugsTest`, marked as expected to fail.
