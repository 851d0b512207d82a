# `(a, b) NOT IN` compared every pair of rows

**Found by** a model that tested SQL. A million rows against 900,000, with no null, did not end in a minute.

**Cause.** To find a comparison that is null, it joined the two sides on a condition with no equality.

**Fix.** `Doubts` divides that search into cases. With two columns there are three, by which columns have the nulls, and each is a
join on the
other columns. Such cases double with each column, so with more it tries only the patterns of nulls that occur. Each row is copied for
each pattern of the other side and takes on its nulls, and the copies are joined on equality.

A first fix for three or more columns let only the rows with a null meet the whole other side. That stayed quadratic where nulls are common.

The second used the patterns of all columns. Dozens of columns with nulls at random have about as many patterns as rows, so it stored a copy for each pair of rows.
With 24 columns, 30% nulls and 4,000 rows a side, that had not ended after 90 s, where 0.3.0 took 5 s. Now the first six columns make the pattern,
so a row has at most 64 copies, and the other columns are compared for the pairs that agree in those.

That left rows which differ only in a seventh column quadratic, even if their only nulls were in the first six. So the columns from the seventh to the 24th now share one more place in the pattern.
If either row had a null among them, none was a join key, so a null in an eighth column hid an id in the seventh. One more row now says which of those columns have a null on either side,
and the others are always keys. Choosing the six columns by their counts of nulls would do better, but was not built: each key would become a choice among all columns.

**Test.** `QueryShapesTest.comparesRowsInThreeValues` checks the answers, and `LargePlansTest.rowsAreNotComparedInPairs` and `rowsOfThreeColumnsWithNullsAreNotComparedInPairs` the time,
as does `rowsOfDozensOfColumnsAreNotCopiedForEachPatternOfNulls`. `rowsThatDifferOnlyAfterTheirSixthColumnAreNotComparedInPairs` has 300,000 rows a side.

**Cost.** The subquery is used four times with two columns, and three times with more. With more, the outer query is also used three times, and its
values are grouped even if there is no null. With over six columns, a row has up to 128 copies.

With over six, each side is grouped once more.

**Still open.** A row with a null after its sixth column meets every row that agrees in the first six and in the later ones that are never null.
`LargePlansTest.rowsWithNullsAfterTheirSixthColumnAreNotComparedInPairs` now passes with 300,000 rows a side, and `norAreThoseThatDifferOnlyInSuchAColumnThatHasANull` is marked as expected to fail.
No plan avoids that for every input: with enough columns, this is the orthogonal vectors problem, for which nothing much better is known.
