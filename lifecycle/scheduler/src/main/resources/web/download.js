// Saves all rows of a statement as a file. It is whole or it is not saved.

import { bytes, el } from './dom.js';
import { asText, isNumeric } from './rows.js';

/** The file is put together in the browser. */
const MOST_BYTES = 250_000_000;

/**
 * Where a spreadsheet may begin a formula. One that splits at semicolons or tabs does not see this
 * file's quotes, and so begins cells inside a value too.
 */
const FORMULA = /(^|[;\t\r\n])(?=(?:[^\S\t\r\n]|["\0])*[=+\-@＝＋－＠])/g;
const NUMBER = /^-?(\d+(\.\d+)?(E[+-]?\d+)?|Infinity|NaN)$/i;

const quoted = (text) => `"${text.replace(FORMULA, (start) => `${start}'`).replaceAll('"', '""')}"`;

function field(value, column) {
  if (value === null) return '';
  const text = asText(value);
  return isNumeric(column) && NUMBER.test(text) ? text : quoted(text);
}

const names = (columns) => columns.map((column) => column.name);

/** By extension. The byte order mark tells Excel that the file is UTF-8. */
const FORMATS = {
  csv: {
    head: (columns) => `\uFEFF${names(columns).map(quoted).join(',')}\r\n`,
    // Readers skip a blank line.
    line: (row, columns) => `${row.map((value, at) => field(value, columns[at])).join(',') || '""'}\r\n`,
  },
  jsonl: {
    head: (columns) => `${JSON.stringify(names(columns))}\n`,
    line: (row) => `${JSON.stringify(row)}\n`,
  },
};

/** `fetched` hears the count of rows so far. Returns their number. */
export async function download(statement, extension, signal, fetched) {
  const { head, line } = FORMATS[extension];
  let file = new Blob([head(statement.columns)]);
  let rows = 0;
  for await (const page of statement.pages()) {
    signal.throwIfAborted();
    file = new Blob([file, page.map((row) => line(row, statement.columns)).join('')]);
    if (file.size > MOST_BYTES) {
      throw new Error(`A download has at most ${bytes(MOST_BYTES)}. Select less, or use JDBC or Python.`);
    }
    rows += page.length;
    fetched(rows);
  }
  const href = URL.createObjectURL(new Blob([file], { type: 'application/octet-stream' }));
  el('a', { href, download: `result-${statement.job ?? 'catalog'}.${extension}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
  return rows;
}
