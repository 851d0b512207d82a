# What a result does to other tables

Two faults needed no crash. Three clients that appended to one output lost 7 of 36 rows, because a
job could publish between another's planning and its reservation. And a result published at
`daily/copy` doubled every query of `daily`. Options were weighed by reasoning; none was timed.

## Appends

| Option | |
|---|---|
| Reserve the path before planning | The request's hash can depend on the plan, and a slow or killed planner would hold the path |
| Plan, reserve, then look at the path again | Right for this client only, and a second try of the key could still submit an older plan |
| Send the version that was read, and let the log refuse | Chosen. It is checked at the reservation, at a repeat of it, and at the seal |

Finding nothing is a read too, so version zero differs from "did not read". The client plans again
when it is refused. A graph that was planned before the submit passes through no catalog that the
submit can see. Its payloads were first searched for the folders of the path's versions, but that missed
a version with no files, and one that was only read while planning. So such a graph may not replace an
output at all. Scans that are planned while the job runs need nothing more: the client pins every scan
through its catalog, and a planning task has no catalog.

## Outputs inside tables

| Option | |
|---|---|
| Refuse to publish under any folder that holds files | Forbids `demo/in` beside `demo/out`, the commonest layout |
| Refuse to read a folder that holds both | Anyone could break another analyst's nightly job by publishing |
| Files win, and an output hides the outputs inside it | Chosen. The table is what it was before the result appeared |

The price is that a folder that mixed the kinds on purpose now reads as its files, with a notice, and
has to be spelled with braces. Publishing *at* a folder of files or outputs would hide or break it, so
that is refused.

Since files win at any depth, a `put` at `daily/new` hid every output in `daily`. So `put` looks at each
folder above and below its prefix. One page of a listing settles a folder that holds files.
