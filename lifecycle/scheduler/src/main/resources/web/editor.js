// The SQL editor. It runs one statement at a time, which goes on while another view is open.

import { currentToken, draft, earlierTexts, get, keepDraft, lastQuery, lastWrite } from './api.js';
import { bytes, count, dollars, el, plural } from './dom.js';
import { download } from './download.js';
import { Session } from './gateway.js';
import { badge, button, elapsed, jobLink, notice, progress, quiet, stateOf } from './parts.js';
import { fill } from './redraw.js';
import { failure, grid, noGateway, shownRows } from './rows.js';
import { Statement } from './statement.js';

const QUOTED_CHARACTERS = 500;

/** A browser's storage is small. */
const RECALLED = { texts: 20, characters: 20_000 };

const rowCount = (number) => `${count(number)} ${plural(number, 'row')}`;
const hasRows = (statement) => statement?.ended && !statement.error && !statement.updateType;
const askBeforeLeaving = (event) => event.preventDefault();

/** A gateway stops a statement that has no job yet by closing its key, and then fails it for that. */
const wasCancelled = ({ error, cancelling, job }) =>
  error?.errorName === 'USER_CANCELED' || (cancelling && !job && error && !error.outcomeUnknown);

/** Whether running it again could do its work twice. */
const mayHaveWritten = ({ mayWrite, error, updateType }) =>
  mayWrite && (error ? error.outcomeUnknown : Boolean(updateType));

function state(statement, job) {
  if (statement.mayWrite && statement.error?.outcomeUnknown) return 'UNKNOWN';
  if (statement.ended)
    return wasCancelled(statement) ? 'CANCELLED' : statement.error ? 'FAILED' : 'SUCCEEDED';
  // A job that has failed may still be tried again.
  if (statement.trouble && statement.mayWrite)
    return ['SUCCEEDED', 'CANCELLED'].includes(job?.state) ? job.state : 'UNKNOWN';
  if (statement.cancelling) return 'CANCELLING';
  if (!statement.job) return 'PLANNING';
  if (job && !job.endedAt) return stateOf(job);
  return statement.stats.queued ? 'QUEUED' : 'RUNNING';
}

function outcome(statement) {
  const { ended, error, updateType, updateCount, rows, whole } = statement;
  if (!ended || error) return '';
  if (updateType)
    return updateCount == null ? `${updateType} is done.` : `${updateType}: ${rowCount(updateCount)}.`;
  const shown = shownRows(statement).length;
  if (whole && shown === rows.length) return shown === 0 ? 'No rows.' : `${rowCount(shown)}.`;
  return `The first ${count(shown)} of ${whole ? '' : 'at least '}${rowCount(rows.length)}. A download has them all.`;
}

function figures(statement, job) {
  const done = job?.progress.done ?? statement.stats.progressPercentage / 100;
  return [
    !statement.ended && progress(done),
    job && elapsed(job),
    job && `${bytes(job.counts.inputBytes)} read`,
    job && `cost ${dollars(job.cost.dollars)}`,
    jobLink(statement.job, 'Its job', { id: 'its-job' }),
  ]
    .filter(Boolean)
    .map((figure) => el('span', {}, figure));
}

function notices(statement, job, goTo) {
  const { error, ended, trouble, cancelling, warnings } = statement;
  const place = error?.errorLocation;
  return [
    !ended && trouble && notice(`${trouble} Still trying.`),
    !ended &&
      trouble &&
      cancelling &&
      !statement.job &&
      notice('The cancel has not arrived, so the statement may still take effect.'),
    !ended && job?.waitingFor && notice(`It waits for ${job.waitingFor}`),
    ended && cancelling && !error && notice('It had finished before the cancel arrived.'),
    error &&
      !wasCancelled(statement) &&
      failure(
        el('pre', {}, error.message),
        error.outcomeUnknown &&
          el('p', {}, 'It may still take effect. Look under Jobs before you run it again.'),
        place && button('go-to-error', `Go to line ${place.lineNumber}`, () => goTo(place)),
      ),
    ...warnings.map((warning) => notice(warning)),
  ];
}

const earlierText = (sql) =>
  el(
    'div',
    { id: 'earlier-text' },
    quiet('You have edited the text, and that has not run. This is the outcome of:'),
    el('pre', {}, sql.length > QUOTED_CHARACTERS ? `${sql.slice(0, QUOTED_CHARACTERS)}…` : sql),
  );

class Editor {
  #text = el('textarea', {
    id: 'sql',
    rows: 8,
    value: draft(),
    spellcheck: false,
    autocapitalize: 'off',
    placeholder: 'SELECT * FROM schema.table LIMIT 100',
  });
  #controls = el('div', { className: 'filters' });
  #earlier = el('details', { id: 'earlier' });
  #status = el('span', { role: 'status' });
  #figures = el('span', { className: 'figures' });
  #notices = el('div', {});
  #rows = el('div', { id: 'rows' });
  #session;
  #statement = null;
  #job = null;
  #token = currentToken();

  /** The text of the last write that may have taken effect. */
  #written = null;
  #asksToRepeat = false;

  /** Whether the statement only fetches the rows that were shown before a reload. */
  #refetches = false;

  /** The last download: what to say of it, and its `stop` while it runs. */
  #saving = {};

  constructor(box, session) {
    this.#session = session;
    this.#text.oninput = () => this.#edited();
    this.#text.onkeydown = (event) => {
      if (event.key !== 'Enter' || !(event.ctrlKey || event.metaKey)) return;
      event.preventDefault();
      if (!event.repeat) this.#run();
    };
    const title = el('h2', {}, el('label', { htmlFor: 'sql' }, 'One statement, in Trino’s dialect'));
    box.replaceChildren(
      el('section', { className: 'card' }, title, this.#text, this.#controls, this.#earlier),
      el(
        'section',
        { id: 'outcome', className: 'card' },
        el('div', { className: 'filters' }, this.#status, this.#figures),
        this.#notices,
        this.#rows,
      ),
    );
    const last = lastWrite.read();
    if (last?.place) this.#follow(last.sql, last.place);
    else this.#written = last?.sql ?? null;
    const shown = lastQuery.read();
    if (shown && !this.#statement) this.#follow(shown.sql, shown.place);
    this.#listEarlier();
    this.#draw();
  }

  #edited() {
    keepDraft(this.#text.value);
    this.#asksToRepeat = false;
    this.#draw();
  }

  #remember(sql) {
    if (sql.length > RECALLED.characters) return;
    const others = (earlierTexts.read() ?? []).filter((other) => other !== sql);
    earlierTexts.keep([sql, ...others].slice(0, RECALLED.texts), this.#token);
    this.#listEarlier();
  }

  #listEarlier() {
    const texts = earlierTexts.read() ?? [];
    const recall = (sql) => {
      this.#text.value = sql;
      this.#text.focus();
      this.#edited();
    };
    this.#earlier.hidden = texts.length === 0;
    this.#earlier.replaceChildren(
      el('summary', {}, 'Earlier statements'),
      ...texts.map((sql, index) =>
        button(`earlier-${index}`, sql.slice(0, QUOTED_CHARACTERS), () => recall(sql)),
      ),
    );
  }

  get #busy() {
    return this.#statement?.ended === false;
  }

  /** Trino's protocol has no cost, so that comes from the scheduler. It can grow after the end. */
  async refresh() {
    const id = this.#statement?.job;
    if (!id) return;
    // A small query soon leaves the history, and then its last figures stay.
    const job = await get(`jobs/${encodeURIComponent(id)}`).catch(() => null);
    if (job && id === this.#statement?.job) this.#job = job;
    this.#draw();
  }

  #run() {
    if (this.#busy) return;
    if (!this.#text.value.trim()) {
      this.#text.focus();
      return;
    }
    this.#asksToRepeat = this.#text.value.trim() === this.#written?.trim();
    if (this.#asksToRepeat) this.#draw();
    else this.#follow(this.#text.value);
  }

  /** Sends a text, or goes on from a place. */
  #follow(sql, place) {
    this.#asksToRepeat = false;
    this.#refetches = Boolean(place?.reads);
    if (!place) {
      this.#remember(sql);
      lastQuery.keep(null, this.#token);
    }
    this.#saving.stop?.abort();
    [this.#saving, this.#job] = [{}, null];
    this.#rows.replaceChildren();
    addEventListener('beforeunload', askBeforeLeaving);
    this.#statement = new Statement(this.#session, sql, () => this.#changed(), place);
    this.#draw();
  }

  #changed() {
    const { sql, place, mayWrite, ended } = this.#statement;
    if (ended && mayHaveWritten(this.#statement)) this.#written = sql;
    if (mayWrite) lastWrite.keep(place ? { sql, place } : { sql: this.#written }, this.#token);
    if (this.#statement.ended) {
      removeEventListener('beforeunload', askBeforeLeaving);
      if (hasRows(this.#statement)) this.#rows.replaceChildren(grid(this.#statement));
      const rowsAt = this.#statement.placeOfRows;
      lastQuery.keep(
        rowsAt && sql.length <= RECALLED.characters ? { sql, place: rowsAt } : null,
        this.#token,
      );
      // A result that has expired since is no failure of anything that the user has just done.
      if (this.#refetches && !rowsAt) this.#forget();
      this.refresh();
    }
    this.#draw();
  }

  #forget() {
    this.#statement = null;
    for (const part of [this.#status, this.#figures]) fill(part, []);
  }

  #goTo({ lineNumber, columnNumber }) {
    const before = this.#text.value.split('\n').slice(0, lineNumber - 1);
    const at = before.reduce((sum, line) => sum + line.length + 1, columnNumber - 1);
    this.#text.focus();
    this.#text.setSelectionRange(at, at);
  }

  async #save(extension) {
    const saving = { stop: new AbortController() };
    this.#saving = saving;
    const say = (text) => {
      saving.text = text;
      this.#draw();
    };
    try {
      const fetched = (rows) => say(`Fetched ${rowCount(rows)}…`);
      saving.text = `Saved ${rowCount(await download(this.#statement, extension, saving.stop.signal, fetched))}.`;
    } catch (error) {
      [saving.text, saving.error] = ['', `Nothing was saved. ${error.message}`];
    }
    saving.stop = null;
    this.#draw();
  }

  #stopSaving() {
    this.#saving.stop?.abort();
    this.#saving = { text: 'Nothing was saved.' };
    this.#draw();
  }

  #downloads() {
    const { stop, text, error } = this.#saving;
    return [
      el(
        'div',
        { className: 'filters' },
        action('download-csv', 'Download CSV', !stop, () => this.#save('csv')),
        action('download-jsonl', 'Download JSON Lines', !stop, () => this.#save('jsonl')),
        stop && button('stop-download', 'Stop', () => this.#stopSaving()),
        el(
          'span',
          { className: 'quiet', role: 'status' },
          text || 'CSV puts an apostrophe before text that looks like a formula.',
        ),
      ),
      error && failure(error),
    ];
  }

  #draw() {
    const statement = this.#statement;
    const job = this.#job?.id === statement?.job ? this.#job : null;
    fill(this.#controls, [
      action('run', 'Run', !this.#busy, () => this.#run()),
      action('cancel-statement', 'Cancel', this.#busy && !statement.cancelling, () => statement.cancel()),
      el('span', { className: 'quiet keys' }, 'Ctrl+Enter or ⌘+Enter runs it.'),
      ...this.#session.settings().map((setting) => el('code', { className: 'wrapped' }, setting)),
    ]);
    const question =
      this.#asksToRepeat &&
      notice(
        'You have already run this statement, and it changes what is stored. ',
        action('run-again', 'Run it again', true, () => this.#follow(this.#text.value)),
      );
    if (!statement) {
      fill(this.#notices, [question || quiet('Its rows, progress and cost will appear here.')]);
      return;
    }
    fill(this.#status, [badge(state(statement, job)), ` ${outcome(statement)}`]);
    fill(this.#figures, statement.job ? figures(statement, job) : []);
    fill(this.#notices, [
      question,
      (statement.mayWrite || this.#refetches) &&
        statement.sql.trim() !== this.#text.value.trim() &&
        earlierText(statement.sql),
      ...notices(statement, job, (place) => this.#goTo(place)),
      ...(hasRows(statement) ? this.#downloads() : []),
    ]);
  }
}

/** A button that keeps the keyboard's focus while it is off. A double click counts once. */
function action(id, text, enabled, act) {
  const control = button(id, text, (event) => {
    if (enabled && event.detail < 2) act();
  });
  control.ariaDisabled = String(!enabled);
  return control;
}

export function editorView(box) {
  let editor = null;
  return async (me) => {
    if (!editor && me.gateways.length === 0) return fill(box, noGateway());
    editor ??= new Editor(box, new Session(me.gateways));
    await editor.refresh();
  };
}
