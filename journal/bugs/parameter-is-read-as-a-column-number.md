# An integer parameter in ORDER BY was read as the number of a column

**Found by** a tester, a model that wrote none of the code, whose part was the clients.

**How it showed.** `ORDER BY ?, n DESC` with the value 1 sorted by the first column, where Trino sorts by a constant.
`GROUP BY ?` did the same.

**Cause.** `Parameters.bind` put the value into the text, where it looked like a number that the user had written.

**Fix.** A number that is a whole key of an `ORDER BY` or a `GROUP BY` is put in a `CAST`, and `KeyPlaces` finds those
places. Casting every parameter was simpler, but a spent key holds the hash of the bound text, so every repeat of a
keyed write with parameters would have been refused after an upgrade.

The first fix took any closing bracket for the key's end, so `GROUP BY (?) / x` divided doubles. Another tester found
that before the release.

**Test.** `TrinoClientsTest.aParameterIsNotTheNumberOfAColumn`, and
`ParametersTest.onlyAWholeKeyOfASortOrAGroupingIsCast` for the places.

**Cost.** A keyed write with such a parameter, whose meaning has changed, counts as another statement than the one that
0.5.0 committed.
