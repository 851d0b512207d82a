# A row whose values name other columns was taken for a header

**Found by** a tester of the clients, a model. No release had it.

**How it showed.** The row `A,B,home,away` under `home,away,winner,loser` failed the job.

**Cause.** The rule for [a later header](later-header-swaps-columns-silently.md) refused a line if half of its fields were names and one of those had moved.

**Fix.** One of them must now stand in the place of another name that the line also has, as when columns are swapped or shifted.

**Test.** `MisleadingFilesTest.aRowMayHaveNamesInHalfOfItsFields`.

**Cost.** In a table of only text, a header that keeps half of the names, and moves them only to places whose own names it drops, is a row, as in 0.3.0. It has the very form of the row above.
A typed column still catches it.
