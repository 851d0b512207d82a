# A struct's field was misread when files spelled or typed it differently

A tester, which was a model, found it while working on public reports of bugs in other readers.

## How it showed

One file had `props.costCents` and another `props.costcents`, so `props->>'costCents'` was null in the
second and a sum was too low. Where `props.store` was an integer in one file and a double in the next,
`5` and `5.0` made two groups.

## Cause

A nested column is read as JSON text, and each file's reader wrote its own names and types. Top-level
columns get both from the table.

## Fix

If a plan looks into JSON, the client reads footers and ships a `NestedShape`. Every reader compares its
file with that. `ShapeSurvey` reads the footers of all scanned files, and 16 of the rest of the table. The scans of one table
share what they met.

If some file stores a field as an integer, whole numbers are written without a point in all
files, and fractions stay as they are, so nothing is rounded. If none does, an integer in another file
gets a point. Dates become timestamps in the same way.

A field in another letter case is refused by name, unless the query's paths name both spellings or
neither. Renaming it would give the right sum here, but JSON paths match exactly, so a path that the
planner can't see, as after `json_each`, would then be null in every file.

Other ways lost. Writing every whole double without a point needs no sample, but changes answers on
tables that have no such files. Having tasks report the fields that they meet costs no
request, but could only fail the job after its work, even where the query casts `5` and `5.0` to one number.
A fixed sample of 32 footers was my first fix, and left out fields that only other files had. The second read on until each path had
ended at a value. That missed a field that was text in the sample, and an integer in one other file and a double in another. A fixed spelling for such
numbers would part a double from the text `5.0`, in tables that were right. Any two files can be the ones that disagree, so no sample is enough.

My first version refused every read of the whole column once a plan had any JSON function. A tester of
the fix, also a model, showed that this hit `c IS NOT NULL`, `count(c)` and `SELECT c`. The planner now
tells those uses, which can't look into the value, from the ones that may. The same tester saw 1e23
spelled as 99999999999999991611392, so a double beyond 64 bits keeps its own spelling.

While closing that gap I found two more. A field that was text or only null in the first file hid the types
of all later ones. And a scan of one folder gave nulls for a path that was spelled as in the other folders.

## Test

`DriftingFilesTest`, with the odd files in the sample and outside it. `twoOddFilesSpellAValueAlikeWhateverTheUsualOnesHold` failed with the second fix.

## Cost

A query with a JSON function reads the footer of every Parquet file that it scans for text while it is planned, 32 at once. That is one request for each file,
or two if its footer is over 32 KiB. On 3,000 tiny files with S3's latency, `mayfly sql` took 18.6, 17.8 and 21.6 s, against 7.6, 5.7 and 6.4 s with the second fix.
They ran alternately on a machine with a load of 90. This is the dearest fix of the release, and it grows with the number of files.
