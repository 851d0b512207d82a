// Chooses a view from the URL's fragment, and keeps it fresh while the tab is visible.

import { forgetToken, get, hasToken, setToken } from './api.js';
import { el } from './dom.js';
import { Timeline } from './timeline.js';
import { jobList, jobSummary, workerList } from './views.js';

const REFRESH_MS = 1000;
const JOBS_PER_PAGE = 100;
const byId = (id) => document.getElementById(id);

/** The current view's function that fetches and redraws. A slow reply to an older one is dropped. */
let refresh = null;
let timer = null;

/** Leaves the page alone if nothing changed, so that selected text and scroll positions stay. */
function fill(box, content) {
  const fresh = el('div', {}, content);
  if (!fresh.isEqualNode(box)) box.replaceChildren(...fresh.childNodes);
}

function jobsView(box) {
  let limit = JOBS_PER_PAGE;
  const showMore = () => { limit *= 4; };
  return async () => {
    const [cluster, jobs] = await Promise.all([get('cluster'), get(`jobs?limit=${limit}`)]);
    fill(box, jobList(cluster, jobs, jobs.length === limit && showMore));
  };
}

function workersView(box) {
  return async () => fill(box, workerList(...(await Promise.all([get('cluster'), get('workers')]))));
}

function jobView(box, id) {
  const path = `jobs/${encodeURIComponent(id)}`;
  const summary = el('div', {});
  const timeline = new Timeline();
  let drawn = null;
  let nextDraw = 0;
  box.append(summary, timeline.element);
  return async () => {
    const job = await get(path);
    fill(summary, jobSummary(job));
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

async function poll(own) {
  let problem = '';
  try {
    const [member] = await Promise.all([get('member'), own()]);
    byId('member').textContent = `${member.name}, ${member.leader ? 'leader' : 'follower'}`;
  } catch (error) {
    problem = error.message;
  }
  if (own !== refresh) return;
  byId('problem').textContent = problem;
  byId('problem').hidden = !problem;
  showSignIn();
  // Animation frames stop in a hidden tab, and polling with them.
  if (hasToken()) timer = setTimeout(() => requestAnimationFrame(() => poll(own)), REFRESH_MS);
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
  clearTimeout(timer);
  if (fragment.has('job')) refresh = jobView(box, fragment.get('job'));
  else refresh = fragment.has('workers') ? workersView(box) : jobsView(box);
  showSignIn();
  if (hasToken()) poll(refresh);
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
