// Turns the API's bodies into elements.

import { count, dollars, el, moment, span, words } from './dom.js';

const SHOWN_WORKERS = 500;

const jobLink = (id, text) => el('a', { href: `#job=${encodeURIComponent(id)}` }, text);
const badge = (state) => el('span', { className: `badge ${state.toLowerCase()}` }, words(state));
const notice = (...content) => el('div', { className: 'notice' }, ...content);
const card = (title, ...content) =>
  el('section', { className: 'card' }, el('h2', {}, title), ...content);
const elapsed = (job) => (job.submittedAt ? span((job.endedAt || Date.now()) - job.submittedAt) : '');

function tiles(pairs) {
  const tile = ([label, value]) =>
    el('div', { className: 'tile' }, el('strong', {}, value), el('span', {}, label));
  return el('div', { className: 'tiles' }, pairs.map(tile));
}

function table(headings, rows, whenEmpty) {
  if (rows.length === 0) return el('p', { className: 'quiet' }, whenEmpty);
  const cell = (value) => el('td', { title: typeof value === 'string' ? value : '' }, value);
  return el('table', {},
    el('thead', {}, el('tr', {}, headings.map((heading) => el('th', {}, heading)))),
    el('tbody', {}, rows.map((row) => el('tr', {}, row.map(cell)))));
}

function progress(share) {
  const fill = el('i', {});
  fill.style.width = `${share * 100}%`;
  const bar = el('span', { className: share >= 1 ? 'bar full' : 'bar' }, fill);
  return [bar, `${Math.floor(share * 100)}%`];
}

function shareDone(job) {
  const tasks = job.stages.reduce((sum, stage) => sum + stage.tasks, 0);
  return tasks && job.stages.reduce((sum, stage) => sum + stage.done * stage.tasks, 0) / tasks;
}

function fleet(cluster) {
  return [
    cluster.fleetProblem && notice(`Workers are not arriving: ${cluster.fleetProblem}`),
    tiles([
      ['active jobs', count(cluster.activeJobs)],
      ['queued tasks', count(cluster.queuedTasks)],
      [`workers, of ${count(cluster.slots)} slots`, count(cluster.workers)],
      ['busy', count(cluster.busy)],
      ['starting', count(cluster.starting)],
      ['invocations', count(cluster.invoked)],
      ['throttled', count(cluster.throttled)],
    ]),
  ];
}

export function jobList(cluster, jobs, showMore) {
  const identity = (job) => [jobLink(job.id, job.name || job.id), job.analyst, badge(job.state)];
  const active = jobs.filter((job) => !job.endedAt).map((job) => [
    ...identity(job), progress(shareDone(job)), elapsed(job), job.waitingFor ?? '',
  ]);
  const ended = jobs.filter((job) => job.endedAt).map((job) => [
    ...identity(job), job.output, moment(job.endedAt), elapsed(job), dollars(job.cost.dollars),
  ]);
  return [
    ...fleet(cluster),
    card('Active',
      table(['Job', 'Analyst', 'State', 'Progress', 'Time', 'Waiting for'], active, 'No job is running.')),
    card('History',
      table(['Job', 'Analyst', 'State', 'Output', 'Ended', 'Took', 'Cost'], ended, 'No job has ended.'),
      showMore && el('button', { type: 'button', onclick: showMore }, 'Show more')),
  ];
}

export function workerList(cluster, workers) {
  const rows = workers.slice(0, SHOWN_WORKERS).map((worker) => [
    worker.id,
    worker.host,
    badge(worker.connected ? worker.phase : 'DISCONNECTED'),
    worker.job ? jobLink(worker.job, worker.job) : '',
    worker.job ? `stage ${worker.stage}, task ${worker.task}` : '',
    span(worker.timeLeftMs),
  ]);
  const title = rows.length < workers.length
    ? `${count(rows.length)} of ${count(workers.length)} live workers` : 'Live workers';
  return [
    ...fleet(cluster),
    card(title, table(['Worker', 'Host', 'Phase', 'Job', 'Task', 'Life left'], rows,
      'No worker is running, so nothing is billed.')),
  ];
}

function failure({ message, stage, task, position, stackTrace }) {
  const place = [['stage', stage], ['task', task], ['input position', position]]
    .filter(([, value]) => value != null).map((pair) => pair.join(' ')).join(', ');
  return el('div', { className: 'notice bad' },
    el('strong', {}, message), place && el('div', {}, `At ${place}`),
    stackTrace && el('pre', {}, stackTrace));
}

export function jobSummary(job) {
  const { counts, cost } = job;
  const facts = [
    job.id, `by ${job.analyst}`, moment(job.submittedAt || job.reservedAt),
    job.manifest ? `published ${job.manifest}` : `to ${job.output}`,
  ];
  const stages = job.stages.map((stage, index) => [
    `${index}. ${stage.name}`, progress(stage.done),
    `${count(stage.finished)} of ${count(stage.tasks)}`, count(stage.running),
    stage.secondsLeft && !job.endedAt ? span(stage.secondsLeft * 1000) : '',
  ]);
  return [
    el('div', { className: 'title' }, el('h1', {}, job.name || job.id), badge(job.state)),
    el('p', { className: 'facts' }, facts.join('  ·  ')),
    job.waitingFor && notice(el('strong', {}, 'Waiting: '), job.waitingFor),
    job.failure && failure(job.failure),
    tiles([
      [job.endedAt ? 'from submit to end' : 'since submit', elapsed(job) || '–'],
      [`${count(Math.round(cost.gbSeconds))} GB-s, ${count(cost.storageReads + cost.storageWrites)} requests`,
        dollars(cost.dollars)],
      [`attempts, ${count(counts.resumes)} resumed`, count(counts.grants)],
      ['checkpoints', count(counts.checkpoints)],
      ['hand-offs', count(counts.handoffs)],
      ['lost workers', count(counts.lost)],
      ['late writes fenced', count(counts.fenced)],
    ]),
    card('Stages', table(['Stage', 'Input covered', 'Tasks finished', 'Running', 'Time left'], stages,
      'The plan has not been submitted.')),
  ];
}
