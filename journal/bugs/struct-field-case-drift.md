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
file with that, so it is enough that the client has met each field once. `ShapeSurvey` reads 16 footers of
the table and 16 of the scanned files, and then more of those until each path has ended at a value. A query
that may reach any field of a struct, as through `json_each`, has them all read. The scans of one table
share what they met. A column or field that is text ends the search, since JSON that users stored as text
is read as they spelled it.

If some sampled file stores a field as an integer, whole numbers are written without a point in all
files, and fractions stay as they are, so nothing is rounded. If none does, an integer in another file
gets a point. Dates become timestamps in the same way.

A field in another letter case is refused by name, unless the query's paths name both spellings or
neither. Renaming it would give the right sum here, but JSON paths match exactly, so a path that the
planner can't see, as after `json_each`, would then be null in every file.

Other ways lost. Writing every whole double without a point needs no sample, but changes answers on
tables that have no such files. Having tasks report the fields that they meet costs no
request, but could only fail the job after its work, even where the query casts `5` and `5.0` to one number.
A fixed sample of 32 footers was my first fix, and left out fields that only other files had.

My first version refused every read of the whole column once a plan had any JSON function. A tester of
the fix, also a model, showed that this hit `c IS NOT NULL`, `count(c)` and `SELECT c`. The planner now
tells those uses, which can't look into the value, from the ones that may. The same tester saw 1e23
spelled as 99999999999999991611392, so a double beyond 64 bits keeps its own spelling.

While closing that gap I found two more. A field that was text or only null in the first file hid the types
of all later ones. And a scan of one folder gave nulls for a path that was spelled as in the other folders.

## Test

`DriftingFilesTest`, with the odd files in the sample and outside it. `ShapeSurveyTest` counts the footers.

## Cost

A query with a JSON function reads up to 32 footers for each scan of Parquet with a text column while it
is planned. If a path matches nothing, or the query may reach any field of a struct, it reads the footer of
every scanned file, 32 at once. That is one request for each file, or two if its footer is over 32 KiB.

**Still open.** If every sampled file holds text in a field, and other files store it as an integer and as a double, `5` and `5.0` are two
groups. Reading on past text would make every query of a text field read every footer. A fixed spelling for such numbers would instead
part a double from the text `5.0`, in tables that are right today. `DriftingFilesTest.aFieldThatIsTextInAllSampledFilesIsSpelledAlikeInTheOthers` is marked.
