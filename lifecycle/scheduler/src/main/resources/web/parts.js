// The pieces that every view is made of.

import { now } from './api.js';
import { el, span, words } from './dom.js';

export const badge = (state) => el('span', { className: `badge ${state.toLowerCase()}` }, words(state));

/** A job that no worker has begun is not yet running, to a reader. */
export const stateOf = (job) => (job.queued ? 'QUEUED' : job.state);
export const jobBadges = (job) => [badge(stateOf(job)), job.resume?.keptUntil > 0 && badge('RESUMABLE')];

export const quiet = (text) => el('p', { className: 'quiet' }, text);
export const loading = () => el('p', { className: 'quiet', role: 'status' }, 'Loading…');
export const notice = (...content) => el('div', { className: 'notice' }, ...content);
export const button = (id, text, onclick) => el('button', { id, type: 'button', onclick }, text);
export const card = (id, title, ...content) =>
  el('section', { id, className: 'card' }, el('h2', {}, title), ...content);
export const elapsed = (job) => (job.submittedAt ? span((job.endedAt || now()) - job.submittedAt) : '');

export const jobLink = (id, text, properties) =>
  el('a', { href: `#job=${encodeURIComponent(id)}`, ...properties }, text);

/** A cell's text of any length. It wraps and is cut to fit, so it pushes no column out of sight. */
export const prose = (content) =>
  el('div', { className: 'prose', title: content.textContent ?? content }, content);

export function tiles(pairs) {
  const tile = ([label, value]) =>
    el('div', { className: 'tile' }, el('strong', {}, value), el('span', {}, label));
  return el('div', { className: 'tiles' }, pairs.filter(Boolean).map(tile));
}

/** A row is an id and its cells. On a narrow screen each cell shows its own heading. */
export function table(headings, rows, whenEmpty) {
  if (rows.length === 0) return quiet(whenEmpty);
  const cell = (value, column) => {
    const element = el('td', {}, value || null);
    element.dataset.label = headings[column].textContent ?? headings[column];
    return element;
  };
  return el(
    'table',
    { className: 'list' },
    el(
      'thead',
      {},
      el(
        'tr',
        {},
        headings.map((heading) => el('th', {}, heading)),
      ),
    ),
    el(
      'tbody',
      {},
      rows.map(([id, ...cells]) => el('tr', { id }, cells.map(cell))),
    ),
  );
}

export function bar(share, text, tone = '') {
  const fill = el('i', {});
  fill.style.width = `${share * 100}%`;
  return [el('span', { className: `bar ${tone}` }, fill), text];
}

export const progress = (share) => bar(share, `${Math.floor(share * 100)}%`, share >= 1 ? 'full' : '');
