# What a file says, and what it can't

Testers of 0.4.0, which were models, showed eleven faults of the readers. Five gave wrong rows with no error. This entry has the choice that each needed.

## An archive is not a few bad records

A ZIP file of 2,000 sound records counted as a handful of bad ones, since its line breaks fall by chance. The harm is that the count understates the loss.

| Option | Outcome |
|---|---|
| Know more signatures | Needed for good messages, and for ZIP and tar, which may hold plain text. Raw Snappy, Brotli and ciphers have none |
| Fail a file in which no record is sound | No task sees a whole file, so the outcome would depend on the splits. It would also fail a delivery of one truly bad line, whose count is honest |
| When the first record is bad, read on until one is sound | The same on every run, but a `count(*)` of headerless text takes random bytes for rows |
| Judge the first 512 bytes | **Chosen**, with the signatures. Every task reads them anyway |

The bytes are not text if they are not UTF-8 and have over three different control characters. Three is what Hive's separators need. Each test alone is too strict: Latin-1 is not UTF-8, and a
value may hold control characters. All 100 random heads of 200 bytes in `WrappedFilesTest` are refused. A file of a few dozen bytes with no signature can pass, and then counts as the one or two records that it could hold.

## Gzip inside gzip

No text starts with gzip's three bytes, so unpacking again needs no option. The work was in resuming. A mark of the inner stream names an offset in the outer one's output, so `GzipLayers` saves the
outer mark before that offset with it. Starting such files over would have been simpler, but would have brought back a limit on their size.

## The others

| Fault | Its kind, and the fix |
|---|---|
| A timestamp in 12 plain bytes was read as an INT96 | The reader went by a field's meaning and width, and not by its layout. `StoredType` now lists the pairs that it knows, and refuses any other |
| A decimal of 76 digits became `DECIMAL(38,38)` | It now gives up digits on both sides. A value that needs them is refused, so the choice of 18 can't change an answer |
| `offer=5%back` was garbled | Decoding was tried escape by escape. A writer encodes a whole name or none of it, so one impossible escape now leaves all of it alone |
| A Delta table's files with no extension were read | The look above a folder was made for a list of names. It is now skipped for a list of names, so an unknown name is looked into |
| `escape` did nothing beside `quote 'none'` | It is refused, and so is any option that suits none of a table's files. Options about values, such as `date_format`, are not, since one declaration serves many queries |
| Two unused columns of one name were refused | Only those that the job reads are checked |
| Comment lines, and `-nan` | The option `comment`. The tokenizer knows it, so that a task which starts in mid-file passes a comment's quotes as the reader does |
| A printed result did not mention bad records | The manifest gives the sentence, for every way of reading it |

## Two faults that no reader can see

[A later header of new names](bugs/later-header-swaps-columns-silently.md) and [rows between stray quotes](bugs/json-in-a-csv-is-taken-for-rows.md) each leave bytes that a correct writer also produces, from other rows.
A reader is a function of the bytes and the options, so with no option it gives both files one answer, and it must read the correct one.

Refusing line breaks in values unless they are declared, as Spark does, would end the second. It would also refuse every ordinary export with an address in it. So both are stated in the guarantees as what a
writer must do, and the existing checks for them are frozen. `max_quoted_size 0` is the declaration for those who have no such values.
