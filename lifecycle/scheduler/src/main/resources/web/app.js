// Chooses a view from the URL's fragment, and keeps it fresh while the tab is visible.

import { forgetToken, get, hasToken, setToken, whoAmI } from './api.js';
import { cancel, isCancelling } from './cancels.js';
import { el } from './dom.js';
import { jobSummary } from './job.js';
import { fill } from './redraw.js';
import { Timeline } from './timeline.js';
import { fleet, jobList, workerList } from './views.js';

const REFRESH_MS = 1000;
const JOBS_PER_PAGE = 100;
const byId = (id) => document.getElementById(id);

/** The current view's function that fetches and redraws, given the user. */
let refresh = null;
let timer = null;

/** Counts refreshes, so that a slow reply to an older one is dropped. */
let round = 0;

/** The search lives in the fragment, so that going back to the list finds it as it was. */
function jobsView(box, fragment) {
  let limit = JOBS_PER_PAGE;
  const search = el('input', {
    id: 'search',
    type: 'search',
    value: fragment.get('search') ?? '',
    placeholder: 'Search by name, id, output, analyst or state',
    ariaLabel: 'Search jobs',
  });
  const mine = el('input', { id: 'mine', type: 'checkbox', checked: fragment.has('mine') });
  search.oninput = mine.onchange = () => {
    const words = search.value && `search=${encodeURIComponent(search.value)}`;
    history.replaceState(null, '', `#${[words, mine.checked && 'mine'].filter(Boolean).join('&')}`);
    poll();
  };
  const showMore = () => {
    limit *= 4;
    poll();
  };
  const [summary, lists] = [el('div', {}), el('div', {})];
  box.append(
    summary,
    el('div', { className: 'filters' }, search, el('label', {}, mine, 'Only my jobs')),
    lists,
  );
  return async (me, isCurrent) => {
    const query =
      `limit=${limit}&search=${encodeURIComponent(search.value)}` +
      (mine.checked ? `&analyst=${encodeURIComponent(me.name)}` : '');
    const [cluster, jobs] = await Promise.all([get('cluster'), get(`jobs?${query}`)]);
    if (!isCurrent()) return;
    fill(summary, fleet(cluster));
    fill(lists, jobList(jobs, search.value !== '' || mine.checked, jobs.length === limit && showMore));
  };
}

function workersView(box) {
  return async () => fill(box, workerList(...(await Promise.all([get('cluster'), get('workers')]))));
}

function jobView(box, id) {
  const path = `jobs/${encodeURIComponent(id)}`;
  const summary = el('div', {});
  const timeline = new Timeline();
  let [job, source, mayCancel] = [null, '', false];
  // The buttons work from the last answer, so that they respond while no scheduler does.
  const draw = () => fill(summary, jobSummary(job, source, mayCancel && !isCancelling(id) && buttons));
  const buttons = {
    confirming: false,
    ask(confirming) {
      buttons.confirming = confirming;
      draw();
    },
    send() {
      cancel(id, job.name || id).then(poll);
      buttons.ask(false);
    },
  };
  let drawn = null;
  let nextDraw = 0;
  box.append(summary, timeline.element);
  return async (me, isCurrent) => {
    const fresh = await get(path);
    source ||= (await get(`${path}/source`)).text;
    if (!isCurrent()) return;
    [job, mayCancel] = [fresh, me.admin || me.name === fresh.analyst];
    draw();
    const version = JSON.stringify(job);
    if ((version !== drawn || !job.endedAt) && performance.now() >= nextDraw) {
      const attempts = await get(`${path}/attempts`);
      timeline.show(job, attempts);
      drawn = version;
      // A large job's attempts run to megabytes, so they are fetched less often.
      nextDraw = performance.now() + attempts.length;
    }
  };
}

function showSignIn() {
  byId('sign-in').hidden = hasToken();
  byId('sign-out').hidden = byId('view').hidden = !hasToken();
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
    const me = await whoAmI();
    const [member] = await Promise.all([get('member'), refresh(me, isCurrent)]);
    fill(byId('member'), [`${me.name} on ${member.name}, ${member.leader ? 'leader' : 'follower'}`]);
  } catch (error) {
    problem = error.message;
  }
  if (!isCurrent()) return;
  fill(byId('problem'), [problem]);
  byId('problem').hidden = !problem;
  showSignIn();
  // Animation frames stop in a hidden tab, and polling with them.
  timer = setTimeout(() => requestAnimationFrame(() => isCurrent() && poll()), REFRESH_MS);
}

function route() {
  const fragment = new URLSearchParams(location.hash.slice(1).replaceAll('+', '%2B'));
  if (fragment.has('token')) {
    setToken(fragment.get('token'));
    fragment.delete('token');
    history.replaceState(null, '', `#${fragment}`);
  }
  const box = el('div', {});
  byId('view').replaceChildren(box);
  byId('to-workers').classList.toggle('current', fragment.has('workers'));
  byId('to-jobs').classList.toggle('current', !fragment.has('workers'));
  if (fragment.has('job')) refresh = jobView(box, fragment.get('job'));
  else refresh = fragment.has('workers') ? workersView(box) : jobsView(box, fragment);
  poll();
}

byId('sign-in').onsubmit = (event) => {
  event.preventDefault();
  setToken(byId('token').value);
  byId('token').value = '';
  route();
};
byId('sign-out').onclick = () => {
  forgetToken();
  route();
};
addEventListener('hashchange', route);
route();
