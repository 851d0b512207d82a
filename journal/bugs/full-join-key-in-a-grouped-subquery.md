# A subquery under GROUP BY read the wrong value for the key of a FULL join

**Found by** a model that fixed queries, from a lead. With `a FULL JOIN b USING (k) GROUP BY k`, a subquery that read `k` was refused with
"`a.k` is not being grouped". With `GROUP BY ROLLUP (k, a.k, b.k)` it ran, and saw a null `k` in the subtotals of `k`: a wrong answer. 0.3.0 refused
every subquery that read an outer `USING` column, so this was never released.

**Cause.** Such a column is `coalesce(a.k, b.k)`. The subquery took `a.k` and `b.k` from the outer query one by one, and computed it itself.

**Fix.** The column has a meaning of its own, `Meaning.Merged`, and `Converter` passes it to a subquery as one value.

**Test.** `NamesAndLabelsTest.subqueries`, the lines with `FULL JOIN` and `GROUP BY`.

**Cost.** None known.
