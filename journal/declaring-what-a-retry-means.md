# Declaring what a retry means

This replaces [what-a-step-takes](what-a-step-takes.md) and [what-makes-two-inputs-the-same](what-makes-two-inputs-the-same.md). The record of
[which versions made a result](which-versions-made-a-result.md) stays.

## Problem

0.4.0 inferred from lineage whether a retry should run, return its job or be refused. That accounted for 18 of its 49 open bugs, 12 of which gave wrong rows, and testers found
five more in the release. They are models. Each fix had moved a bug, because the bugs come in pairs of workflows that send the same request:

| One meaning | The other |
|---|---|
| A day's folder was cleaned up, so keep its result | Its rows were withdrawn, so publish none |
| A file was stored again, or the bucket was copied | The file was corrected |
| An old input is a lookup that the job consults | It holds staged rows that would undo later days |

## The rule

A success is returned if nothing has changed, and anything else is refused until the caller says `--on-change keep` or `rerun`. A loop must begin at the newest version, and pass
only through paths of one key, unless the caller says `--allow-loop`. [outputs.md](../docs/reference/outputs.md#retried-tasks) has the whole of it. It reads no plan and no file's bytes.

None of these options was timed.

| Option | |
|---|---|
| More levels of what a step takes, or [a record of columns](where-columns-come-from.md) | Built for 0.4.0. It mended three refusals, let rows be lost, and was undone |
| A key that has succeeded always returns its job | It never doubles a row, but it ignores a correction with exit 0, and a workflow then shows green |
| A changed input always runs again | It empties a cleaned-up day, and puts old days over new ones |
| Refuse every loop | Staging by day is common, and is sound while it runs in order |
| **Refuse, and offer two words** | Chosen |

The price is that sound workflows stop once. Shared staging paths and lookups from an older total need `--allow-loop`, and a copied bucket needs `keep`. A job whose result was lost
needs `rerun`: it has succeeded, and its input may have been cleaned up since. A total that was removed is rebuilt under new keys.

## Who decides

In 0.4.0 every member judged a reservation as it applied it. So a changed rule changed history, and the rules of 0.3.0 lived on in eight files.

Now the leader decides, and the record carries the outcome with its basis: the key's last job, that job's state, and the path's newest version. Applying compares only the basis. If another
record has changed it, the leader decides again, up to eight times. Without that, a retry that was told to join a job would start a second one if the first succeeded while the record was on its way.
A counter of all seals was the simpler basis, but on a busy cluster any job's seal would overtake any decision.

## Marks

The log and the receipts each hold 100,000 results, after which a key looked new.

| Option | |
|---|---|
| Keep every key in the log | The heap has a bound, and a lost log loses them |
| Write the mark before the manifest, beside the receipt | It needs no record, but it would mark jobs that never succeed, and the keys of 0.4.0 and of an accepted loss would need a second way in |
| One empty object for each key | It can't say which job `keep` should return, and rewriting an object is not safe on every store |
| **One object for each success, written afterwards from a queue in the log** | Chosen |

A success waits in the log until its mark lies between two markers, and its receipt covers a loss of the log meanwhile. Loading a snapshot of 0.4.0 fills the same queue, and so does accepting a loss.
No job waits for a mark. A keyed reservation costs one more listing, and a repeat three more requests.

A job that is returned from beyond the history enters it again for as long as a reservation lasts. The first plan was to make up its status in the answer alone, but Python and
Java clients go on to ask for the job by its id.

## History that is not known

An input whose sources the log has dropped may have been made from anything, so it is refused. Taken alone, that would stop every nightly report of a total on the night when the total's first version leaves the
log. Two facts prevent it, and neither is a guess. Nothing older than a path's first version can be made from that path. And a source that an earlier trace found free of a path stays free, so the
leader logs that finding and the next trace stops there. What is left is an old output that never changes and is read by a job that replaces an old path, and a job that replaces a path from over 4,096 outputs. They need `--allow-loop`.

## How it was checked

`RetryModelTest` runs nine shapes of workflow in random orders, while inputs change, jobs fail, and logs, disks and old results are lost. It knows only rows. It runs 250 seeds of 90 steps, and 3,000 seeds passed once.
Each of ten checks of the policy was switched off in turn, and the model caught all ten. Four keyed tasks of 0.4.0 returned their jobs after an upgrade, and in another run from their receipts alone.

A model that did not write the rule then tried it on a running cluster, with `--retry` and no other option. It staged late copies through tables, views, materialized views, a kept printed result
and named manifests, added late folders under eight shapes of filter, and retried after resumes. One case doubled a row with exit 0: [another user's retry](bugs/another-users-retry-appends-again.md).
The others gave the right rows or a refusal. In two runs, of four and two minutes, three clients sent six days' appends and staged copies 283 times, with 58 commands ended early, four inputs mended and the one scheduler killed five times.
Every acknowledged day was there once, in each of 57 reads and at both ends. Java jobs, MinIO and lost disks were not tried.

## Wrong guesses

- **A job replaces nothing if its path was removed.** At seed 407, `rm total` let a late copy publish another day's staged rows with exit 0. A tombstone now counts as the newest version for a job with `--replace`.
- **`keep` never needs a plan.** For a lost result, its refusal then said that the job could not run again. The client now plans in that case, and the refusal names `rerun`.
- **A declared rerun can't stage a row twice.** It can once the total has gone through files, which hides that it holds the key's rows. The model accepts that for staged rows, and still forbids it in the total, where the copy is refused.

## Beyond reach

- A step that reads a shared path with only new rows closes no loop. If it runs late it takes another day's rows, and its request equals that of a job which reads a daily lookup.
- Rows that go through `get` and `put` or another bucket have no lineage. The retry is refused, since its input has changed. A late first run, or a declared rerun, equals one on fresh input.
  Tables were [wrongly listed here](bugs/late-copy-from-a-table-drops-a-day.md) at first.
- A key that 0.4.0 had already forgotten has left nothing to mark.
