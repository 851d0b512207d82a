# A published output joined a table of files through its braces

**Found by** a tester of the clients, a model. 0.3.0 has it too.

**How it showed.** The table `logs/*/*.{csv,json}` had only CSV files. After a job had published at `logs/summary`, its sum went from 3 to 6,
with no notice. `logs/{d,s}*` did the same.

**Cause.** Each name in braces was a table of files or of outputs by itself. `logs/*/*.json` had matched nothing, and now matched only a manifest.

**Fix.** In a location that has plain files, a name that matches a manifest only by its `.json` leaves that output out, with the usual notice.

`logs/{d,s}*` can mean either. Braces are the documented way to read files and outputs together, so leaving the output out would drop rows for one user,
as reading it adds them for another. It is refused if two wildcards find one kind each, and the message says how to spell either meaning.

The first rule refused that only within one folder. A tester of it, also a model, read `logs/{2026,2027}/*` while `2027` had no files but an output, so one pattern in two
folders was added. The next tester used `logs/{2026,2027}/{app,web}*`, which shares neither. Wildcards that were written apart can't be told from such a product,
so the rule now has no exception.

**Test.** `LocationsTest.aManifestIsNotTakenForOneOfATablesJsonFiles`, `anOutputThatOnlyAWildcardFindsBesideATablesFilesIsRefused`,
`anOutputInAFolderThatHasNoFilesYetIsRefused` and `outputsElsewhereAreReadWithFiles`, two of whose locations now name their outputs.

**Cost.** A location of 0.3.0 that meant such outputs, as `{logs/*.csv,daily/*}` does, must name them, or end in `/manifest-*`. Publishing beside a table such as `logs/{d,s}*` makes
its queries fail until it is spelled more narrowly.
