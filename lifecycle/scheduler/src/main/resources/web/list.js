// The list of jobs, which the leader filters and sorts.

import { get } from './api.js';
import { dollars, el, moment, span, words } from './dom.js';
import { encode, Filters, options } from './filters.js';
import { fleet } from './fleet.js';
import { button, card, elapsed, jobBadges, jobLink, progress, prose, table } from './parts.js';
import { fill } from './redraw.js';

const JOBS_PER_PAGE = 100;
const STATES = ['RUNNING', 'SUCCEEDED', 'FAILED', 'CANCELLED', 'PUBLISHING', 'RESERVED', 'ABANDONED'];
const NEWEST_FIRST = '-started';

/** A heading that sorts by its column. `first` is the order that people most often want of it. */
function sorter(filters, text, first) {
  const key = first.replace('-', '');
  const sort = filters.get('sort') || NEWEST_FIRST;
  const order = { [key]: 'ascending', [`-${key}`]: 'descending' }[sort] ?? '';
  const next = { ascending: `-${key}`, descending: key }[order] ?? first;
  const heading = button('', text, () => filters.set('sort', next));
  heading.className = `sort by-${key} ${order}`;
  return heading;
}

function lists(jobs, filters, narrowed, showMore) {
  const by = (text, first) => sorter(filters, text, first);
  const headings = () => [
    by('Job', 'name'),
    by('Analyst', 'analyst'),
    by('State', 'state'),
    by('Output', 'output'),
    by('Started', NEWEST_FIRST),
    by('Time', '-time'),
    by('Cost', '-cost'),
  ];
  const cells = (job) => [
    `row-${job.id}`,
    [prose(jobLink(job.id, job.name || job.id, { id: `link-${job.id}` })), el('code', {}, job.id)],
    prose(job.analyst),
    jobBadges(job),
    prose(job.pruned ? `${job.output} (${job.unverified ? 'unverified' : 'pruned'})` : job.output),
    prose(moment(job.reservedAt)),
    elapsed(job),
    dollars(job.cost.dollars),
  ];
  const outlook = ({ waitingFor, progress: { done, secondsLeft } }) => [
    ...progress(done),
    prose(
      waitingFor ? `waits for ${waitingFor}` : secondsLeft == null ? '' : `${span(secondsLeft * 1000)} left`,
    ),
  ];
  const active = jobs.filter((job) => !job.endedAt).map((job) => [...cells(job), outlook(job)]);
  const ended = jobs.filter((job) => job.endedAt).map(cells);
  const none = narrowed ? 'No such job' : 'No job';
  const more = showMore && button('show-more', 'Show more', showMore);
  // Active jobs come first, so the cut may fall among them.
  const cutEarly = more && ended.length === 0;
  return [
    card(
      'active',
      'Active',
      table([...headings(), 'Progress'], active, `${none} is running.`),
      cutEarly && more,
    ),
    card(
      'history',
      'History',
      table(headings(), ended, cutEarly ? 'The list is cut before the ended jobs.' : `${none} has ended.`),
      !cutEarly && more,
    ),
  ];
}

export function listView(box, fragment, poll) {
  const filters = new Filters(fragment, { period: 'all' }, poll);
  const search = filters.control('input', 'search', 'Search jobs', {
    type: 'search',
    placeholder: 'Search by name, id or output',
  });
  const states = [['', 'Any state'], ...STATES.map((state) => [state, words(state)])];
  const state = filters.control('select', 'state', 'State', {}, options(states));
  const analyst = filters.control('select', 'analyst', 'Analyst', {});
  const [top, bottom] = [el('div', {}), el('div', {})];
  box.append(
    top,
    el('div', { className: 'filters' }, search, state, analyst, filters.periodControls()),
    bottom,
  );

  let analysts = null;
  function offer(me, jobs) {
    for (const name of [filters.get('analyst'), ...jobs.map((job) => job.analyst)]) analysts.add(name);
    const others = [...analysts].filter((name) => name && name !== me.name).sort();
    if (analyst.length === others.length + 2) return;
    const choices = [['', 'Any analyst'], [me.name, 'Only my jobs'], ...others.map((name) => [name, name])];
    analyst.replaceChildren(...options(choices));
    analyst.value = filters.get('analyst');
  }

  return async (me, cluster, isCurrent) => {
    const limit = Number(filters.get('limit')) || JOBS_PER_PAGE;
    const narrowing = encode({
      ...Object.fromEntries(['search', 'state', 'analyst'].map((name) => [name, filters.get(name)])),
      ...filters.period(),
    });
    const jobs = await get(`jobs?${encode({ limit, sort: filters.get('sort') })}&${narrowing}`);
    analysts ??= new Set((await get('totals')).analysts.map((each) => each.name));
    if (!isCurrent()) return;
    offer(me, jobs);
    fill(top, fleet(cluster));
    fill(
      bottom,
      lists(jobs, filters, narrowing, jobs.length === limit && (() => filters.set('limit', limit * 4))),
    );
  };
}
