# `(a, b) NOT IN` compared every pair of rows

**Found by** a model that tested SQL. A million rows against 900,000, with no null, did not end in a minute.

**Cause.** To find a comparison that is null, it joined the two sides on a condition with no equality.

**Fix.** `Doubts` divides that search into cases. With two columns there are three, by which columns have the nulls, and each is a
join on the
other columns. Such cases double with each column, so with more it tries only the patterns of nulls that occur. Each row is copied for
each pattern of the other side and takes on its nulls, and the copies are joined on equality.

A first fix for three or more columns let only the rows with a null meet the whole other side. That stayed quadratic where nulls are common.

**Test.** `QueryShapesTest.comparesRowsInThreeValues` checks the answers, and `LargePlansTest.rowsAreNotComparedInPairs` and `rowsOfThreeColumnsWithNullsAreNotComparedInPairs` the time.

**Cost.** The subquery is used four times with two columns, and three times with more. With more, the outer query is also used three times, and its
values are grouped even if there is no null. Dozens of columns with nulls at random have about as many patterns as rows, and are still quadratic.
