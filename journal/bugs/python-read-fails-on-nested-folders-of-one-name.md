# Python's `read` failed on two folders whose names differ only in case

A model found it while checking a tester's lead about the columns that folders give.

## How it showed

An output at `zips/Zip=01/zip=02` could not be read as `zips`: "Can't unify schema with duplicate field names". A query gave the inner value.

## Cause

Folders were told apart by their exact names, and columns in any letter case.

## Fix

The inner folder counts, as in a query.

## Test

`test_the_inner_of_two_folders_counts_in_any_letter_case`.
