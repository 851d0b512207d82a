// The lists of jobs and of workers.

import { count, dollars, el, moment, span } from './dom.js';
import { badge, button, card, elapsed, notice, progress, table, tiles } from './parts.js';

const SHOWN_WORKERS = 500;

const jobLink = (id, text, properties) =>
  el('a', { href: `#job=${encodeURIComponent(id)}`, ...properties }, text);

export function fleet(cluster) {
  return [
    cluster.fleetProblem && notice(`Workers are not arriving: ${cluster.fleetProblem}`),
    ...cluster.functions
      .filter((each) => each.broken && each.problem !== cluster.fleetProblem)
      .map((each) => notice(`The function ${each.name} gives no workers: ${each.problem}`)),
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

export function jobList(jobs, narrowed, showMore) {
  const identity = (job) => [
    `row-${job.id}`,
    jobLink(job.id, job.name || job.id, { id: `link-${job.id}` }),
    el('code', {}, job.id),
    job.analyst,
    badge(job.state),
    job.pruned ? `${job.output} (pruned)` : job.output,
  ];
  const headings = ['Job', 'Id', 'Analyst', 'State', 'Output'];
  const outlook = ({ waitingFor, progress: { secondsLeft } }) =>
    waitingFor ? `waits for ${waitingFor}` : secondsLeft != null && span(secondsLeft * 1000);
  const active = jobs
    .filter((job) => !job.endedAt)
    .map((job) => [...identity(job), progress(job.progress.done), elapsed(job), outlook(job)]);
  const ended = jobs
    .filter((job) => job.endedAt)
    .map((job) => [...identity(job), moment(job.endedAt), elapsed(job), dollars(job.cost.dollars)]);
  const none = narrowed ? 'No such job' : 'No job';
  return [
    card('active', 'Active', table([...headings, 'Progress', 'Time', 'Left'], active, `${none} is running.`)),
    card(
      'history',
      'History',
      table([...headings, 'Ended', 'Took', 'Cost'], ended, `${none} has ended.`),
      showMore && button('show-more', 'Show more', showMore),
    ),
  ];
}

export function workerList(cluster, workers) {
  const rows = workers
    .slice(0, SHOWN_WORKERS)
    .map((worker) => [
      `worker-${worker.id}`,
      worker.id,
      worker.host,
      badge(worker.connected ? worker.phase : 'DISCONNECTED'),
      worker.job && jobLink(worker.job, worker.job),
      worker.job && `stage ${worker.stage}, task ${worker.task}`,
      span(worker.timeLeftMs),
    ]);
  const title =
    rows.length < workers.length
      ? `${count(rows.length)} of ${count(workers.length)} live workers`
      : 'Live workers';
  return [
    ...fleet(cluster),
    card(
      'live-workers',
      title,
      table(
        ['Worker', 'Host', 'Phase', 'Job', 'Task', 'Life left'],
        rows,
        'No worker is running, so nothing is billed.',
      ),
    ),
  ];
}
