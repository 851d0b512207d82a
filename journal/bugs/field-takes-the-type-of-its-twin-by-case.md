# A struct's field `t` took the type of its neighbour `T`

**Found by** a tester of the fixes for readers, a model. No release had it.

**How it showed.** With a DATE `t` beside a TIMESTAMP `T` in every file, `c->>'t' = '2027-01-04'` found no rows.

**Cause.** `NestedShape` kept one shape for a name in lower case. [An earlier fix](struct-fields-apart-by-case-are-refused.md) told such fields apart only in the check of names.

**Fix.** Each spelling has a shape of its own. A reader joins those that no struct has side by side.

**Test.** `DriftingFilesTest.fieldsThatOneStructHasSideBySideKeepTheirOwnTypesAndFields`.
