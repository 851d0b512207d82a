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

**The third is refused since 0.7.0.** A job that is made from its own path may take no rows, directly or through other steps, from an output that several keys have written, unless `--lookup` names it.
The first try had failed because it applied to every job, and every total is such a path. A narrower one, for a version that another key had already added, would have let the first late step through.
The cost is that a nightly append which joins a weekly lookup stops until its command has `--lookup`. The test is `SharedStagingTest`. A shared folder of plain files has no versions, so it stays beyond reach.

## Why no rule can tell them apart

In each row, the two histories leave the same log and bucket, and end with the same request. The first must be refused, and the manual promises that the second runs.

| | It loses or doubles a day | It is sound |
|---|---|---|
| A forgotten key | Under 0.4.0, key `a` published `total` from files and was forgotten. Key `b` replaced it. Now `a` is retried | It was key `z` that published and was forgotten, so `a` is new. A manifest has no key, and 0.4.0 left no mark |
| `--allow-loop` | Day 1's copy of `staged/1` has the option from a template, and runs after day 2 | Day 2 was bad, and its owner copies `staged/1` back on purpose, which is what the option is for |
| A shared path | Keys 1 and 2 each replace `p` with their day. Day 2 adds `p` to `total`, and then day 1 does | `p` is a price list that keys 1 and 2 refresh. Day 2 adds today's prices to `total`, and a backfill of day 1 is meant to add them too |
| A late step through files | `get total`, add day 1, `put`. Day 2 replaces `total`. Then day 1's job publishes those files | The same bytes are a full export from another system, and are newer than day 2 |
| A rerun through files | The files now hold the key's own result, and `--on-change rerun` adds its day again | The same bytes are a corrected export in which that row really occurs twice |

Lineage in `get` and `put` would not settle the last two. The files pass through the user's own tools, which may change every byte, and the sound history may also have run `get`.

**Tests.** The first four of `OpenRetryBugsTest`, marked as expected to fail.
