# What 100,000 seeds found before 0.7.0

The run had 40,000 seeds with outputs from 70,000,000, 50,000 with tables from 1,070,000,000 and 10,000 with another catalog from 2,070,000,000. Seven failed.
Each cause was confirmed by changing only that in the same build and running the seed again, but for the last, which was read from the numbers that the leader compared.

| Seeds | Who was wrong | Cause | Now |
|---|---|---|---|
| 1070004549 and 1070028230, and 1063007554 and 1063012842 of 0.6.0 | The simulator | [It forgot a revocation of another history](bugs/simulator-forgot-a-revocation-of-another-history.md) | Fixed |
| 1070039581 | The cluster, at level 6 | [It had deleted the marker that an old log looked for](bugs/tidied-marker-makes-an-old-log-look-newer.md), and then gave up a commit unasked | Fixed |
| 2070003578 and 2070009965 | The simulator promised more than the cluster does | [The log went back to just before a cancel](bugs/log-goes-back-to-just-before-a-cancel.md) | The oracle allows it, and the manual says so |
| 70027693 | The cluster | [A half-made copy within a second of the last marker](bugs/copy-within-a-second-of-the-last-marker.md) | Open, as before |
| 1070004119 | The cluster, on the safe side | [A grant is given up after three restores](bugs/better-backup-loses-a-grant-after-two-restores.md) | Open |

The two that stay open are still reported, so about one seed in 50,000 fails. All seven needed a restore or a copy.

## Known issues that were weighed and left

| Issue | Why it stays |
|---|---|
| The first `COPY INTO` fails if no JSON file has an optional key | It could pass whenever no object has an undeclared key. But a load that passes vouches for its columns' spelling in all later loads, so a misspelled key would then be null for good. A mend must record which columns a load has really met, and its commit stage does not learn that |
| `--retry` misses input that came late for an earlier statement, before the file's query first ran | That statement is reported as a repeat. To notice more, its commit must keep a hash of its inputs, which needs a field in the log |
| A retry replaces newer rows, or takes a new date, if the first send died before it submitted | A send that never arrived leaves nothing. For one that died in planning, a note before every plan would make overlapping sends look like a failure and its retry |
| A takeover of an old backup and a new attach repeat later commits | The new cluster can't tell its own lost history from a second live cluster that writes the table |
