# Rights while the catalog changes

## The problem

In 0.5.0 a right was judged by the catalog as it is now, and the catalog forgot where things came from. Testers, which were models, showed three results. A job outlived
a `REVOKE` [once its table was replaced](bugs/revoke-misses-a-job-whose-table-was-replaced.md). A user outlived one [through his own
grant](bugs/l59-revoke-leaves-passed-on-grants.md). And [a stranger spent a load's key](bugs/l74-anyone-spends-anothers-key.md).

No old record may apply differently. So each new behaviour of the log hangs on a field that only a leader at level 6 sets. The options below were weighed by reasoning, and only the
chosen ones were built.

## A read whose table has gone

| Option | |
|---|---|
| Fail the job at the drop | A running query is promised to survive a nightly rebuild |
| Judge whatever has the name now | dbt grants only after it has swapped the tables, so every long reader would fail in between. A stranger's table would answer for the old rows, and a plain drop leaves nothing to judge |
| Log with each read how its user held the right | That is stale once the right moves from a user to a role |
| Keep the dropped entry in the leader's memory | It needs no format, but the next leader would not have it |
| **Keep the dropped entry in the state while a job reads it** | Chosen. Revocations on its successor are applied to it. Grants are not, since anyone who can take the name could then keep his job alive |

A test found that a `REVOKE` which changes no present entry did not make the leader look at running jobs. It does now.

## Grants that were passed on

| Option | |
|---|---|
| Refuse the `REVOKE` while such grants exist | The owner could not stop a user in one step, and he could keep making more |
| Cascade as the `REVOKE` is applied | The option can also be lost with a role, a schema's grant, an owner or a rename. Each would need its own cascade, frozen in the log's rules |
| Count a grant only while its grantor may make it | One rule covers all of those. But a lapsed grant would come back with its grantor's option |
| **The same, and the leader lists lapsed grants for removal in any seal that could revive them** | Chosen. It costs a pass over the catalog's entries for each grant, rename and change of owner |

The grants that 0.5.0 stored name no grantor.

| Option for those | |
|---|---|
| Count them as the owner's | This came first, and left the hole open in every upgraded cluster |
| End all that the revoked user could have made | It would take away the owner's own grants |
| Refuse the `REVOKE` until the owner has sorted them | The owner can't know either, and the option can be lost in other ways |
| Replay every copy from the first | Exact, but it must read all of them, in an order that only a walk backwards can vouch for |
| **Walk the copies back until each grant's first commit is found** | Chosen. It holds only the grants, and reads nothing unless someone has an option |

A copy names its user, but does not say whether that was an administrator. The first version asked whether the maker holds the option now. A test showed that a user who had passed the option to `PUBLIC` then
made the administrator's own grant look passed on, in a cycle. So the grants are now judged in the order in which they were made.

## Keys

| Option | |
|---|---|
| A statement with nothing to do spends no key | Its retry could then drop a table that was made since. A stranger can also write a table of her own |
| Keys for each user | A colleague's retry would load a day twice |
| Keys for each schema | Users who share a schema are not always colleagues, and a statement that was edited to write elsewhere would no longer be refused |
| **A key has turns, and an untrusted user's commit binds only those who share its work** | Chosen. Each turn is spelled as a longer key, so marks, copies and rebuilds are unchanged. Keys of trusted users, and all of 0.5.0, bind everyone as before |

Rights change, so they alone can't say who shares the work. The same statement is a repeat whoever spent the key, unless that commit had nothing to do. Rows in the same table bind too. A
repeat at a later turn wins over a refusal at an earlier one.

A job can't just go on to the next turn while a stranger's job holds its key. That would leave a hole if the stranger's failed, and a retry would take the hole and commit twice. So it takes the key
itself, by a record, and the stranger's job looks for its turn again before it seals. It [may then find the key spent](bugs/l74-anyone-spends-anothers-key.md).
