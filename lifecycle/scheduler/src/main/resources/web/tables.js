// The browser of tables. All that it shows comes from SQL that runs under the user's own token, so
// it has no rights of its own to get wrong.

import { count, el, moment } from './dom.js';
import { encode, Filters } from './filters.js';
import { Session } from './gateway.js';
import { button, card, loading, notice, quiet, table } from './parts.js';
import { fill } from './redraw.js';
import { asText, failure, grid, noGateway } from './rows.js';
import { Statement } from './statement.js';

const SHOWN_TABLES = 500;
const SHOWN_VERSIONS = 100;
const PREVIEW_ROWS = 100;

const literal = (text) => `'${text.replaceAll("'", "''")}'`;
const identifier = (...parts) => parts.map((part) => `"${part.replaceAll('"', '""')}"`).join('.');
const wrapped = (content) => el('div', { className: 'wrapped' }, content);

/** The statement whose answer each box waits for. */
const asked = new WeakMap();

/** Fills a box with what `content` makes of a statement, or with why it has nothing yet. */
function ask(box, session, sql, content, ifNotFound) {
  const draw = () => {
    if (asked.get(box) !== statement) return;
    if (!statement.ended) {
      fill(box, [
        statement.trouble ? notice(`${statement.trouble} Still trying.`) : loading(),
        statement.job &&
          !statement.cancelling &&
          el(
            'div',
            {},
            button('', 'Cancel', () => statement.cancel()),
          ),
      ]);
    } else if (statement.error?.errorName === 'PERMISSION_DENIED') {
      fill(box, notice(statement.error.message));
    } else if (ifNotFound && statement.error?.errorName === 'TABLE_NOT_FOUND') {
      fill(box, quiet(ifNotFound));
    } else if (statement.error) {
      const again = button('', 'Try again', () => ask(box, session, sql, content, ifNotFound));
      fill(box, failure(el('pre', {}, statement.error.message), again));
    } else {
      fill(box, content(statement));
    }
  };
  const statement = new Statement(session, sql, draw);
  asked.set(box, statement);
  draw();
}

const listing = (conditions) => `
  SELECT t.table_schema, t.table_name,
    CASE WHEN m.name IS NOT NULL THEN 'materialized view' WHEN t.table_type = 'VIEW' THEN 'view' ELSE 'table' END
  FROM information_schema.tables t
  LEFT JOIN system.metadata.materialized_views m ON m.schema_name = t.table_schema AND m.name = t.table_name
  WHERE t.table_schema <> 'information_schema' ${conditions.map((condition) => `AND ${condition}`).join(' ')}
  ORDER BY 1, 2 LIMIT ${SHOWN_TABLES + 1}`;

function tableList({ rows }, narrowed) {
  const line = ([schema, name, kind], at) => [
    `table-${at}`,
    wrapped(el('a', { href: `#${encode({ schema, table: name })}` }, `${schema}.${name}`)),
    kind,
  ];
  const none = narrowed
    ? 'No table that you may see has such a name.'
    : 'There is no table that you may see. Ask a table’s owner to grant you SELECT on it.';
  return [
    rows.length > SHOWN_TABLES && notice(`These are the first ${SHOWN_TABLES}. Search to find the others.`),
    table(['Name', 'Kind'], rows.slice(0, SHOWN_TABLES).map(line), none),
  ];
}

function columnList({ rows, whole }) {
  const line = ([name, type, nullable, comment], at) => [
    `column-${at}`,
    wrapped(name),
    wrapped(nullable === 'NO' ? `${type} not null` : type),
    comment && wrapped(comment),
  ];
  return [
    !whole && notice('It has more columns than these.'),
    table(['Name', 'Type', 'Comment'], rows.map(line), 'Its columns can’t be read.'),
  ];
}

function versionList({ rows }) {
  const line = ([committedAt, id, operation, summary], at) => [
    `version-${at}`,
    moment(Date.parse(`${committedAt.split(' ', 2).join('T')}Z`)),
    operation,
    ...['added-records', 'deleted-records', 'total-records'].map((key) => count(BigInt(summary[key] ?? 0))),
    asText(id),
  ];
  return [
    rows.length > SHOWN_VERSIONS && notice(`These are the latest ${SHOWN_VERSIONS} versions.`),
    table(
      [
        'Committed',
        'Operation',
        'Rows in new files',
        'Rows in dropped files',
        'Rows in all files',
        'Version',
      ],
      rows.slice(0, SHOWN_VERSIONS).map(line),
      'Nothing has been written to it yet.',
    ),
    rows.length > 0 && quiet('To read one, put FOR VERSION AS OF and its number after the table’s name.'),
  ];
}

/** Calls `start` once, with a session. Such a view asks again only when the user does. */
function onceConnected(box, start) {
  let started = false;
  return async (me) => {
    if (started) return;
    started = me.gateways.length > 0;
    box.replaceChildren();
    if (started) start(new Session(me.gateways));
    else box.append(noGateway());
  };
}

export function tablesView(box, fragment) {
  return onceConnected(box, (session) => {
    const list = el('div', {});
    let typing = null;
    const filters = new Filters(fragment, {}, () => {
      clearTimeout(typing);
      typing = setTimeout(load, 250);
    });
    function load() {
      const words = filters.get('search').split(/\s+/).filter(Boolean);
      const has = (word) =>
        `strpos(lower(t.table_schema || '.' || t.table_name), lower(${literal(word)})) > 0`;
      ask(list, session, listing(words.map(has)), (found) => tableList(found, words.length > 0));
    }
    const search = filters.control('input', 'search', 'Search tables', {
      type: 'search',
      placeholder: 'Search by schema or name',
    });
    box.append(
      el('div', { className: 'filters' }, search, button('reload', 'Refresh', load)),
      card('tables', 'Tables and views', list),
    );
    load();
  });
}

/** The cards of a table that is known to be there. */
function details(session, schema, name, kind) {
  const [columns, versions, rows] = [el('div', {}), el('div', {}), el('div', {})];
  ask(
    columns,
    session,
    `SELECT column_name, data_type, is_nullable, "comment" FROM information_schema.columns
     WHERE table_schema = ${literal(schema)} AND table_name = ${literal(name)} ORDER BY ordinal_position`,
    columnList,
  );
  if (kind === 'view') {
    versions.append(quiet('A view stores no rows, so it has no history.'));
  } else {
    const snapshots = identifier(schema, `${name}$snapshots`);
    const latest = `ORDER BY committed_at DESC LIMIT ${SHOWN_VERSIONS + 1}`;
    ask(
      versions,
      session,
      `SELECT committed_at, snapshot_id, operation, summary FROM ${snapshots} ${latest}`,
      versionList,
      'Mayfly does not store this table, so it has no history of it.',
    );
  }
  const preview = () =>
    ask(rows, session, `SELECT * FROM ${identifier(schema, name)} LIMIT ${PREVIEW_ROWS}`, (found) =>
      found.rows.length > 0 ? grid(found) : quiet('It has no rows.'),
    );
  rows.append(button('preview', `Query ${PREVIEW_ROWS} rows`, preview));
  return [
    el('p', { className: 'facts' }, kind),
    card('columns', 'Columns', columns),
    card('versions', 'History', versions),
    card('rows', 'Rows', rows),
  ];
}

export function tableView(box, fragment) {
  const [schema, name] = [fragment.get('schema') ?? '', fragment.get('table')];
  return onceConnected(box, (session) => {
    const [search, cards] = [el('div', {}), el('div', {})];
    box.append(el('h1', {}, `${schema}.${name}`), search, cards);
    const conditions = [`t.table_schema = ${literal(schema)}`, `t.table_name = ${literal(name)}`];
    ask(search, session, listing(conditions), ({ rows }) => {
      if (rows.length === 0) return quiet('There is no such table, or you may not see it.');
      cards.replaceChildren(...details(session, ...rows[0]));
      return [];
    });
  });
}
