# A row whose values name other columns is taken for a header

**Found by** a tester of the clients, a model. No release had it.

**How it showed.** The row `A,B,home,away` under `home,away,winner,loser` failed the job.

**Cause.** The rule for [a later header](later-header-swaps-columns-silently.md) refuses a line if half of its fields are names, one of those has moved, and no other field is a number.

**Tried, and undone.** I required one of the names to stand in the place of another that the line also has, as when columns are swapped or shifted. That read the row.
But a tester of the fix, also a model, showed that the header `city,zip,given,family` after `first,last,city,zip` then became a row, and swapped the columns of later rows with no error.
The two lines have the same form, and a wrong answer is worse than a refusal that names the line. `MisleadingFilesTest.aHeaderThatMovesHalfOfItsNamesAndRenamesTheRestIsRefused` keeps that header refused.

**Still open.** Such a row needs `repeated_headers 'data'`. `DriftingFilesTest.aRowThatNamesHalfOfTheColumnsIsNoHeader` is marked as expected to fail.
