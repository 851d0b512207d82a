# A field of only nulls hid the types of other files

A tester, which was a model, found it while working on the clients.

## How it showed

Most files held a sparse field as a string of only nulls, as Spark writes it. Two files outside the sample held it as
an integer and as a double, and `5` and `5.0` made two groups.

## Cause

[Planning](struct-field-case-drift.md) stopped reading footers at the first file that had the field, whatever it held.

## Fix

A field or column counts as met only if its statistics allow that it has a value.

## Test

`DriftingFilesTest.aFieldThatNoSampledFileHasIsSpelledAlikeToo`.

## Cost

A query of a field that is null in every file reads every footer.
