# A join of two wide decimals failed on a value that had no match

**Found by** a tester, a model, who gave it as a lead.

**How it showed.** A join of `DECIMAL(38,0)` with `DECIMAL(38,10)` failed on a number of 38 digits.

**Cause.** Both keys were cast to a common type, which cannot have all the digits of both.

**Fix.** A key that does not fit that type becomes a null, and so matches nothing. With `IS NOT DISTINCT FROM` a null
would match, so that join compares the keys' texts.

**Test.** `GuardsTest.aKeyThatIsTooLargeForTheOtherSidesTypeHasNoMatch` and `norDoesSuchAKeyMatchANull`.

**Cost.** Such a null-safe join hashes text.
