// What a period cost, who spent it, and what failed.

import { get } from './api.js';
import { count, dollars, el, moment, plural } from './dom.js';
import { encode, Filters } from './filters.js';
import { bar, card, jobLink, notice, prose, table, tiles } from './parts.js';
import { fill } from './redraw.js';

const SHOWN_REFUSALS = 100;

function refusedRuns({ refused, droppedUntil, silentMembers }) {
  // A task that is tried every minute takes one row.
  const alike = Map.groupBy(refused, (run) => JSON.stringify([run.analyst, run.name, run.output, run.cause]));
  const rows = [...alike.values()].map((tries, index) => {
    const [last] = tries;
    return [
      `refused-run-${index}`,
      [prose(last.name), el('code', { className: 'wrapped' }, last.output)],
      prose(last.analyst),
      prose(moment(last.at)),
      count(tries.length),
      el('div', { className: 'wrapped cause' }, last.cause),
    ];
  });
  return card(
    'refused-runs',
    'Runs that were refused, and so got no job',
    silentMembers > 0 &&
      notice(`There is no answer from ${silentMembers} of the schedulers, which may know of more.`),
    droppedUntil > 0 && notice(`Some refusals up to ${moment(droppedUntil)} are no longer kept.`),
    rows.length > SHOWN_REFUSALS &&
      notice(`These are the latest ${SHOWN_REFUSALS}. Choose a shorter period for the others.`),
    table(
      ['Run', 'Analyst', 'Last refused', 'Tries', 'Cause'],
      rows.slice(0, SHOWN_REFUSALS),
      'No refusal was reported in this period.',
    ),
  );
}

function content(totals, incidents, listLink) {
  const failures = totals.failures.map((job) => [
    `row-${job.id}`,
    prose(jobLink(job.id, job.name || job.id, { id: `link-${job.id}` })),
    prose(job.analyst),
    prose(moment(job.endedAt)),
    el('div', { className: 'wrapped cause' }, job.cause),
  ]);
  const analysts = totals.analysts.map((each) => [
    `analyst-${each.name}`,
    prose(listLink(each.name, { analyst: each.name, sort: '-cost' })),
    count(each.jobs),
    count(each.failed),
    bar(each.dollars / (totals.dollars || 1), dollars(each.dollars)),
  ]);
  const short = `Jobs that began up to ${moment(totals.forgottenUntil)} have left the history, and are not counted.`;
  return [
    totals.forgottenUntil > 0 && notice(short),
    tiles([
      ['total cost', dollars(totals.dollars)],
      [`${plural(totals.jobs, 'job')} started`, count(totals.jobs)],
      ['failed', count(totals.failed)],
      ['refused', count(incidents.refused.length)],
      ['still active', count(totals.active)],
    ]),
    card(
      'failures',
      'Failed jobs',
      table(['Job', 'Analyst', 'Ended', 'Cause'], failures, 'No job of this period has failed.'),
      failures.length < totals.failed && listLink(`List all ${count(totals.failed)}`, { state: 'FAILED' }),
    ),
    refusedRuns(incidents),
    card(
      'analysts',
      'Cost by analyst',
      table(['Analyst', 'Jobs', 'Failed', 'Cost'], analysts, 'No job was started in this period.'),
    ),
  ];
}

export function summaryView(box, fragment, poll) {
  const filters = new Filters(fragment, { period: 'night' }, poll);
  const body = el('div', {});
  box.append(el('div', { className: 'filters' }, filters.periodControls()), body);
  const listLink = (text, narrowing) => {
    const period = Object.fromEntries(['period', 'from', 'to'].map((name) => [name, filters.get(name)]));
    return el('a', { href: `#${encode({ ...period, ...narrowing })}` }, text);
  };
  return async (_me, _cluster, isCurrent) => {
    const period = encode(filters.period());
    const [totals, incidents] = await Promise.all([get(`totals?${period}`), get(`incidents?${period}`)]);
    if (isCurrent()) fill(body, content(totals, incidents, listLink));
  };
}
