# Users who are not trusted

## The problem

A gateway hides the bucket's keys, but in 0.4.0 a token could submit a plan to the scheduler directly, and a plan is code that runs with those keys. A token also
showed every job, with its SQL and with errors that quote rows. So grants that only the gateway checked would have guarded nothing.

## How a gateway acts for a user

| Option | |
|---|---|
| Forward the token alone | The scheduler can't tell a gateway's plan from one that the user made |
| A gateway's own token, and the user's name | Gateways need the users file, and a removed user lasts as long as their copy |
| **The user's token and the gateways' secret together** | Chosen. The scheduler checks both on every call, and neither starts a job alone |

The secret is derived from the cluster's, so a folder of 0.4.0 needs no new one, and a gateway can neither sign tickets nor join the log. The routes that
an untrusted token reaches are a list of what is allowed, so a route that is added later is closed. The word in `users` is `untrusted`: old lines keep their
meaning, and 0.4.0 rejects a new line instead of trusting it.

## Decisions about rights

One class, `Rights`, judges a transaction at admission and at the seal, and also says what a listing shows.

- **A schema's owner controls all that is in it.** People expect `GRANT SELECT ON SCHEMA` to cover its tables, and an owner who can grant that can read them anyway.
- **So only a trusted user names a schema.** The first plan let anyone, for dbt's sake. But then a user could take `sales`, grant `CREATE` to everyone, and
  read what a colleague put there after `CREATE SCHEMA IF NOT EXISTS`.
- **A view names what it reads by name.** The first records had ids, which would break every view when its table is replaced. Rights are judged at each
  read, so late binding gives nothing away.
- **Nobody can give a view to another user,** or alter one that reads with another's rights.
- **A hidden table is denied, not missing.** That shows that its name exists, and tells a user whom to ask.
- **A grant recorded no grantor,** so a revocation did not cascade. That let a user keep his own access, and [was changed](rights-over-time.md). Only owners revoke.

## Errors leak what a view hides

A task that can't cast a value quotes it, and that may be in a column or a row which the view hides. Keeping a reader's conditions above every view would cost
pruning, and would not cover the view's own expressions. Instead the scheduler marks a job whose untrusted user may not read all of its tables directly, and
hides its causes from that user in statuses, lists, totals and timelines. The mark is stored with the job, since its transaction is dropped at its end.

## What a tester found

A model that had not written the code attacked it as an untrusted user.

| Find | Cause | Now |
|---|---|---|
| 19 denied queries gave an exact salary | Planning prunes by files' bounds, and a denied job still showed its stages | A denied or marked job shows none |
| A view's reader saw the tables behind it | Stages are named after what they scan | The same |
| 104 unfinished requests with no token shut a gateway | A user's share was taken only once the body had come | It is taken from the first byte, and unknown tokens have one share together |
| 8,200 such requests of one user shut the scheduler's API | It had one budget for all | An untrusted user has 64 open requests |
| One query over 500 views and 3,000 grants held the scheduler for 11.5 s | Each read walked the views anew, and each step converted every grant | Each view and each grant is looked at once |

A query's counts of bytes [still gave an exact value](bugs/l58-bytes-read-tell-a-hidden-rows-value.md), and are concealed now too.

## Two gaps that were closed later

- **A revocation in another letter case did nothing** if it came over HTTP. A grant counted for its name in any case, and a revocation compared exactly. Folding or
  refusing capitals at the API was the first idea, but `ſam` is in lower case and still matches `sam`. Both now use one comparison.
- **A spent key confirmed guesses of its statement.** A stranger's repeat was already sent on to have its rights judged, but a wrong guess was refused at once as
  "another statement". So a user with no rights could try constants until the error changed. Now both answers are kept from all but the key's spender, and anyone else
  learns only from a job whose rights have passed.

## A view's stored rows

Stored rows were judged by what their query's names mean now. So after a `REVOKE`, the owner of a materialized view could open them again, by replacing a plain
view that it reads or by taking a table's old name. Each refresh now logs the entries that it read. The first rule was that, once one of those views had gone or a name had moved, the
owner needed the right on each table itself until the next refresh. The next section has the rule that replaced it.

Each right was then tried with the wrong user, on the routes that the page calls and on `resume`, `limit` and `spending`. None let an untrusted or a trusted
stranger through.

## Rows that outlive their table

That first rule let a table of the same name stand in for one that had gone, so that `CREATE OR REPLACE` would not close a view. But the catalog can't tell a
replacement from a stranger's table, and so [a `DROP` undid a `REVOKE`](bugs/drop-opens-stored-rows.md).

| Option | |
|---|---|
| Keep a dropped table's grants while stored rows come from it | It changes the stored format, and nobody could revoke those grants any more |
| Record each source's owner, and accept a successor with the same one | It would spare dbt's users the wait for a refresh, but changes the format too. A grant on the new table would still open the old rows |
| Have a replacement rewrite the sources of the views that read it | Old logs would replay to another state, and dbt's renames are no replacement |
| Refuse the `DROP`, or drop the views with it | Any reader could then block a table's owner, or lose their view each night |
| Leave the rows open to whoever controls the old table's schema | A schema can be dropped and made again for someone else, and the table may have left it first |
| Close the rows if a source has gone or has another name | It misses a rename during the refresh, since names are recorded at the seal |
| **Show the rows only while the query leads to exactly the recorded ids and names** | Chosen. The ordinary walk through the views then judges the right tables, so three special cases went |

Only the leader judges rights, and the log holds its verdict, so old logs replay as before. `RowSource.reads_others` is no longer read. It is still written,
because its bytes count towards the catalog's bound, which a replay checks. A view that was stored before sources were recorded is closed until its next refresh.

The price is that a sound view is closed from the rebuild of its table until its refresh, even to the owner of both, and for good if the table never comes back.
An administrator can still read it. An owner's refresh whose table is replaced under it now meets a conflict. An administrator's refresh, or a `CREATE OR REPLACE`, succeeds and leaves the view closed.

Two neighbours had to follow. The check that hides a job's errors took a refresh for a read of the closed rows, so it now sees the job's writes too. And an
administrator's refresh that changed no row was not judged for the view's owner, so it reported success and left the view closed.

## The log of access

| Option | |
|---|---|
| Each gateway logs its statements | It misses the command and Java programs. A gateway may die before it learns an outcome, and twins log twice |
| The leader logs | A leader that dies just after a commit loses that line for good |
| Objects in the bucket | A write for each small query, and more for the markers to vouch for |
| `--audit` | It has a line for each lease, no tables' names, and no bound |
| **Every member, as it applies the log** | Chosen. It costs no request, there are three copies, and a replay makes up for a crash |

A replay must not repeat lines, so a member skips those up to the index and time of its file's last.

The same trial showed that it had nothing of caps, raised limits, who cancelled a job, or accepted losses. It has them now. A loss names no user, since its
record has none; the leader's own log does.
