# Receipts

## Problem

The log knows which key made each version, and from which sources. If it goes back to a backup, the bucket holds versions of
which it knows nothing. A retry of a lost append then ran again, and the retry of a kept one was refused, since nothing
showed that the newest total still held its rows.

## Options

None was timed. The Spin model `receipts.pml` has a flag for four of the wrong ones, and each breaks it within 6,000 states. The design has 52,457.

| Option | |
|---|---|
| Refuse every append at a path that has unknown versions | Tomorrow's key is as unknown as yesterday's, so the path would be barred for good |
| The key and sources go in the manifest | It is atomic and costs no request. But a workflow prunes after each append, which deletes all manifests but the last (`ONLY_MANIFESTS`). Finding them would also take a listing of the whole bucket |
| Each manifest carries all keys so far | It grows for ever, and an append through a staging path would have to copy the lists of all its sources |
| A receipt after the manifest | A loss between the two leaves rows with no key (`RECEIPT_LAST`) |
| **A receipt before the manifest, in one folder** | Chosen |

## How it works

A receipt without a manifest belongs to a job that was pruned, or to one that never published. A job holds its path until it has
published, so it has published if any whole version at the path is as high as its own. Otherwise `accept-loss` publishes the newest whole version
again above it, since its manifest may still be on its way (`NO_REISSUE`).

That new version would make the job look pruned at the next loss, so it is first [listed as given up](accepting-a-loss.md#several-disks) (`NO_VOID`). Deleting the receipt was
the first plan, but a late write could put it back. A list beside it can't be undone in that way.

Receipts are logged in the order of the last marker before their seal. The seal's time was the first plan, but two leaders' clocks may
disagree, and markers rise across histories too. The newest become jobs of the history, so that a repeat returns its job. The rest leave only their keys, and are refused as any forgotten append is.

## Wrong guesses

- **A whole manifest always shows that its job succeeded.** One that lands after an accepted loss lies under the version that was published
  again. A second `accept-loss` adopted it, and its key then reported rows that the total lacked. A job that was given up is no longer adopted.
- **A job that the log shows as ended needs no receipt.** A reservation of the old log expires before anyone accepts the loss, though its job
  published long ago. The simulator showed that at seed 304.
- **A job that is taken in can be swept like any other.** Nothing shows which of its objects are dead, so it counts as swept, and forgetting it deletes only its logs.

## Limits

- Jobs of 0.3.0 left no receipts.
- A receipt that is itself still on its way during `accept-loss` is not listed. At a second loss its job can be taken for a pruned one.
- A receipt that storage has damaged is passed over, and the scheduler's log says so only if storage does.
