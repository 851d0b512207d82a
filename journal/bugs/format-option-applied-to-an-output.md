# The option `format` was applied to a published output

A tester, which was a model, found it while working on the clients.

## How it showed

A table with `format 'csv'` and one column read a JSON Lines output as lines of raw text.

## Cause

The other options for a file's layout gave way to what the manifest says, but `format` and `compression` did not.

## Fix

`FileKind` takes the file and not only its key. If a manifest describes it, its name decides.

## Test

`PublishedFilesTest.anOutputHasItsOwnFormatAndCompression`.
