// The fleet's figures, and the list of its workers.

import { get } from './api.js';
import { count, span } from './dom.js';
import { badge, card, jobLink, notice, prose, table, tiles } from './parts.js';
import { fill } from './redraw.js';

const SHOWN_WORKERS = 500;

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

function workerList(cluster, workers) {
  const rows = workers
    .slice(0, SHOWN_WORKERS)
    .map((worker) => [
      `worker-${worker.id}`,
      prose(worker.id),
      prose(worker.host),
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

export function workersView(box) {
  return async (_me, cluster) => fill(box, workerList(cluster, await get('workers')));
}
