# What a step takes from each input

**Superseded** by [declaring-what-a-retry-means](declaring-what-a-retry-means.md). The code and tests that this names were in 0.4.0.

This extends [which-versions-made-a-result](which-versions-made-a-result.md). [A record of columns](where-columns-come-from.md) was tried in its place, and undone.

## Problem

A late step of an append may read the newest total beside rows that were staged from an older one. The versions are the same whether it merges the two, or only
looks at the total and replaces it. Each earlier fix named one more shape that only looks, and exempted the rest. Testers found another shape in every round.

## The rule

An input that holds rows of an older version is stale unless something proves it harmless. `TableUses` gives each input one of five levels, by following the
result's columns back to the scans, and the log, its snapshots and the receipts keep them. A client that says nothing gets the level for unknown.

| Level | When |
|---|---|
| All rows | Every column reaches the result as it is or in a sum, through nothing but unions, projections, full sorts, groups with keys and the left of left joins |
| Changed rows | The same, but some columns are dropped or computed |
| Some rows | Anything else that takes no column from another table. This is the default for a step with one input |
| Unknown | Both sides of a join give columns, or there is no plan to read |
| No rows | Only the other side of a join gives columns |

`StaleInputs` asks every step on the way to the job, and knows these proofs.

1. The job keeps all rows of the newest version, through every step.
2. The step takes rows from the newest version, and the old input gives none, or went into that version, or is a new edition of a joined table that did.
3. The step only consults the newest version, and the old input is one from which that was made.
4. The old input has all that the newest version got from its own path.
5. The step keeps every row and joins the old input, and the table has since only gained rows or been changed in place.

## Options

None was timed.

| Option | |
|---|---|
| Mark the joins that SQL makes for subqueries | It leaves written joins and Java jobs, and is one more list of shapes |
| Compare counts of rows at the seal | A total of sums keeps its count, and a total with a retention shrinks |
| Only "keeps all rows" or not | A filtered total with an old list of blocked ids, or with a late delta, would be refused |
| **Levels** | Chosen |

## Wrong guesses

`AppendShapesTest` draws appends of up to three steps with any levels. One half runs them in turn and allows no refusal, and the other in any order and allows no loss.

- **An old input is any that descends from the path.** The total descends from a lookup that it only consulted, so the lookup's refresh was refused. Only rows count now.
- **Three proofs are enough.** In 64 of 300 seeds a sound refresh was refused, since from the lookup's side the append looks overtaken. The fourth proof ended that.
- **Any new edition of an input is harmless.** A shared staging path has editions too. The proof now needs a joined table.

A tester then broke the first form in five ways, which gave the level for changed rows and the fifth proof. See [the late update](bugs/late-update-by-left-join-drops-a-day.md) for what is left.

With the three guesses mended, both halves passed 3,000 seeds. The second begins with one whole day. Without that, and before the last of these, it lost a day in 66 seeds, all with a
[shared staging path](bugs/copy-key-is-spent-on-another-days-rows.md).

## Cost

- A late merge that filters or changes the total is refused if its other input holds rows or columns of an older total. Running its tasks again from the first mends that.
- A step that is the first to take columns from a lookup of an older total is refused unless it keeps all of the total's rows. It needs a refresh, or one run without `--retry`.
- A source takes 9 bytes of the lineage's 24 MiB, not 8. The reservation, the snapshot and the receipt each gained a field.
