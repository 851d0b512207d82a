# Two stars inside a name swallowed the slash after them

A tester, which was a model, found it while working on the clients.

## How it showed

`g/2027**/*.csv` matched `g/2027-summary.csv`, so a summary was counted with the rows that it summed.

## Cause

`**/` may match no folder at all, and `Glob` allowed that in the middle of a name too.

## Fix

It may only where the stars are a whole name. Elsewhere the slash must be there.

## Test

`LocationsTest.twoStarsTakeTheirSlashWithThemOnlyIfTheyAreAWholeName`.
