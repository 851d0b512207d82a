# `SELECT *` gave a repeated column the name of a real one

**Found by** the tester of clients and connectors, a model. Two joined tables had `day`, and one also had `day0`. A query above `SELECT *`
read the second `day` as `day0`, and succeeded.

**Cause.** `FromColumns` made up a name that no earlier column had, and did not look at later ones. It also told `id` from `ID`,
so a `*` above those two was refused as ambiguous.

**Fix.** All names of the select list are reserved first, and compared in any letter case. That [was not enough](made-up-name-hides-a-real-column.md).

**Test.** `NamesAndLabelsTest` has `repeatedColumns`, and checks the headings.

**Cost.** Headings can change: `ID` after `id` is now `ID0`.
