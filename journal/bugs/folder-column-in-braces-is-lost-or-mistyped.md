# A folder in braces lost its column, or its leading zeros

A tester, which was a model, found it while working on the clients.

## How it showed

With no column list, `{z/zip=01234/,z/zip=98765/}` had no column `zip`. Without the last slash it had one,
but read 01234 as 1234.

## Cause

A folder that the location spells out gives no column. `TableColumns` took those in braces for such
folders, and also left their values out when it chose the column's type.

## Fix

Only a folder outside braces counts as spelled out, and the type comes from all of a key's values. That
includes folders that write the key in another letter case, which had the same fault.

## Test

`TableColumnsTest.aFolderInBracesGivesAColumnWithAllItsValues` and `aFolderHasOneTypeInAnyLetterCase`.
