# EXISTS on equal instants compared a value with itself

**Found by** a tester of other testers' leads, a model.

**How it showed.** `EXISTS (... r.t = l.t AND date(r.t) <> date(l.t))` kept no row, and `NOT EXISTS` kept all.

**Cause.** The join [gave its right key the left one's zone](join-gives-a-key-the-other-sides-zone.md) before it tested
the rest of its condition.

**Fix.** That of the join.

**Test.** `EqualValuesTest.eachRowKeepsItsOwnValue`.

**Cost.** Trino 434 gives the wrong rows here, so Mayfly now differs from it.
