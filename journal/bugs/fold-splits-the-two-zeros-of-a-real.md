# A fold cut the key zero of a REAL into many groups

**Found by** a tester of clients and histories, a model.

**How it showed.** Four rows with `0.0` and `-0.0` were folded as four groups.

**Cause.** `Fold` evened out the zeros of a `Double`, but not of a `Float`.

**Fix.** That for [equal instants](fold-splits-a-key-of-equal-instants.md).

**Test.** `EqualValuesTest.aFoldGetsEqualKeysAsOneGroupAndEachRowAsItWas`.

**Cost.** None.
