# A field of only nulls hid the types of other files

A tester, which was a model, found it while working on the clients.

## How it showed

Most files held a sparse field as a string of only nulls, as Spark writes it. Two files outside the sample held it as
an integer and as a double, and `5` and `5.0` made two groups.

## Cause

[Planning](struct-field-case-drift.md) stopped reading footers at the first file that had the field, whatever it held.

## Fix

At first, a field counted as met only if its statistics allowed that it had a value. Planning now reads every footer.

## Test

`DriftingFilesTest.aFieldThatNoSampledFileHasIsSpelledAlikeToo`.

## Cost

See [the fix that replaced it](struct-field-case-drift.md#cost).
