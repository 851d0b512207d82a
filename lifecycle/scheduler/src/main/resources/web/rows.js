// What the editor and the browser of tables both show of a statement.

import { count, el, startOf } from './dom.js';
import { notice } from './parts.js';
import { SHOWN_ROWS } from './statement.js';

const SHOWN_CHARACTERS = 500;
const SHOWN_CELLS = 30_000;

export const asText = (value) => (typeof value === 'string' ? value : JSON.stringify(value));

export const isNumeric = ({ type }) => /^(tinyint|smallint|integer|bigint|real|double|decimal)\b/.test(type);

/** A wide result shows fewer, so that the page stays quick. */
export const shownRows = ({ columns, rows }) =>
  rows.slice(0, Math.min(SHOWN_ROWS, Math.ceil(SHOWN_CELLS / columns.length)));

export const noGateway = () =>
  notice(
    'Tables and SQL need a gateway, and this scheduler knows of none. ',
    'An administrator names them with its option --gateways.',
  );

export const failure = (...content) => el('div', { className: 'notice bad', role: 'alert' }, ...content);

function cell(value, column) {
  const className = isNumeric(column) ? 'number' : '';
  if (value === null) return el('td', { className }, el('i', { className: 'quiet' }, 'NULL'));
  const text = asText(value);
  const shown = startOf(text, SHOWN_CHARACTERS);
  const more = text.length - shown.length;
  const rest = more > 0 && el('i', { className: 'quiet' }, `… and ${count(more)} more`);
  return el('td', { className }, el('div', {}, shown, rest));
}

/** It scrolls by itself, so it takes the keyboard's focus. */
export function grid(statement) {
  const { columns } = statement;
  const heading = (column) =>
    el(
      'th',
      { scope: 'col', className: isNumeric(column) ? 'number' : '' },
      el('b', {}, column.name),
      column.type,
    );
  const line = (row) =>
    el(
      'tr',
      {},
      row.map((value, at) => cell(value, columns[at])),
    );
  return el(
    'div',
    { className: 'grid', tabIndex: 0, role: 'region', ariaLabel: 'Rows' },
    el(
      'table',
      {},
      el('thead', {}, el('tr', {}, columns.map(heading))),
      el('tbody', {}, shownRows(statement).map(line)),
    ),
  );
}
