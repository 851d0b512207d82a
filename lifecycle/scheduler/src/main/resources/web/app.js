// Chooses a view from the URL's fragment, and keeps it fresh while the tab is visible.

import { forgetToken, get, hasToken, setToken, whoAmI } from './api.js';
import { el } from './dom.js';
import { editorView } from './editor.js';
import { workersView } from './fleet.js';
import { jobView } from './job.js';
import { listView } from './list.js';
import { fill } from './redraw.js';
import { summaryView } from './summary.js';
import { tablesView, tableView } from './tables.js';

const REFRESH_MS = 1000;
const byId = (id) => document.getElementById(id);

/** Each fills a box, and returns the function that fetches and redraws it. */
const VIEWS = {
  job: jobView,
  jobs: listView,
  summary: summaryView,
  workers: workersView,
  table: tableView,
  tables: tablesView,
  sql: editorView,
};

/** The views of one thing, and the list that each belongs to. */
const LISTS = { job: 'jobs', table: 'tables' };

let view = null;
let timer = null;

/** The view of each kind that was left last, so that going back finds it as it was. */
const left = new Map();

/** Counts refreshes, so that a slow reply to an older one is dropped. */
let round = 0;

function alertOf(id, text) {
  fill(byId(id), [text]);
  byId(id).hidden = !text;
}

function showSignIn() {
  byId('sign-in').hidden = hasToken();
  byId('sign-out').hidden = byId('view').hidden = !hasToken();
  byId('loading').hidden = !hasToken() || view.answered;
}

async function poll() {
  clearTimeout(timer);
  const own = ++round;
  const isCurrent = () => own === round;
  showSignIn();
  if (!hasToken()) {
    fill(byId('member'), []);
    return;
  }
  let problem = '';
  try {
    const { refresh } = view;
    const me = await whoAmI();
    byId('to-workers').hidden = !me.trusted;
    const [member, cluster] = await Promise.all([get('member'), get('cluster')]);
    alertOf(
      'storage',
      cluster.storageProblem &&
        `Storage is down or very slow, and jobs wait for it: ${cluster.storageProblem}`,
    );
    await refresh(me, cluster, isCurrent);
    fill(byId('member'), [`${me.name} on ${member.name}, ${member.leader ? 'leader' : 'follower'}`]);
  } catch (error) {
    problem = error.message;
  }
  if (!isCurrent()) return;
  alertOf('problem', problem);
  view.answered = true;
  showSignIn();
  // Animation frames stop in a hidden tab, and polling with them.
  timer = setTimeout(() => requestAnimationFrame(() => isCurrent() && poll()), REFRESH_MS);
}

function route() {
  const fragment = new URLSearchParams(location.hash.slice(1).replaceAll('+', '%2B'));
  if (fragment.has('token')) {
    setToken(fragment.get('token'));
    // The views that were left are another user's.
    left.clear();
    fragment.delete('token');
    history.replaceState(null, '', `#${fragment}`.replaceAll('+', '%20'));
  }
  const kind =
    ['job', 'table', 'workers'].find((name) => fragment.has(name)) ??
    ['summary', 'tables', 'sql'].find((name) => name === fragment.get('view')) ??
    'jobs';
  view = left.get(kind);
  if (view?.hash !== location.hash) {
    const box = el('div', {});
    view = { kind, box, top: 0, answered: false, refresh: VIEWS[kind](box, fragment, poll) };
  }
  byId('view').replaceChildren(view.box);
  scrollTo(0, view.top);
  for (const name of ['jobs', 'summary', 'tables', 'sql', 'workers']) {
    byId(`to-${name}`).ariaCurrent = name === (LISTS[kind] ?? kind) ? 'page' : null;
  }
  byId('to-jobs').href = (kind !== 'jobs' && left.get('jobs')?.hash) || '#';
  poll();
}

byId('sign-in').onsubmit = (event) => {
  event.preventDefault();
  setToken(byId('token').value);
  byId('token').value = '';
  left.clear();
  route();
};
byId('sign-out').onclick = () => {
  forgetToken();
  left.clear();
  for (const id of ['problem', 'storage']) alertOf(id, '');
  route();
};
addEventListener('hashchange', ({ oldURL }) => {
  // A job's page may have been left with its cancel half confirmed, and those of tables are read only once.
  if (!LISTS[view.kind] && view.kind !== 'tables')
    left.set(view.kind, { ...view, hash: new URL(oldURL).hash, top: scrollY });
  route();
});
history.scrollRestoration = 'manual';
route();
