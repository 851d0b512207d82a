# An old version in braces was read with the newest version's columns

A tester, which was a model, found it while working on the clients.

## How it showed

With no column list, `{total/manifest-0000000001-….json}` gave the rows of version 1 under the columns of
version 2. The text `007` became 7, and a column was missing.

## Cause

`TableColumns` looked for the manifests by itself, through the folders of the files that the catalog had found.

## Fix

The catalog hands over the manifests that it chose, and the second search is gone. So an output with no
files now adds its columns to a folder's table too, though its types count only where no other has any.

## Test

`TableColumnsTest.anOldVersionHasItsOwnColumnsHoweverItIsNamed` and `anOutputWithNoRowsAddsItsColumnsButNoType`.
