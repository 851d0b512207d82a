// One job's page.

import { get, now } from './api.js';
import { cancel, isCancelling } from './cancels.js';
import { bytes, count, dollars, el, moment, span } from './dom.js';
import { encode } from './filters.js';
import { bar, button, card, elapsed, jobBadges, jobLink, notice, progress, table, tiles } from './parts.js';
import { fill } from './redraw.js';
import { Timeline } from './timeline.js';
import { whereTheTimeWent } from './times.js';

/** Spells a word so that a shell takes it as it is, and `mayfly` not for an option. */
function shellWord(text) {
  const word = text.startsWith('-') ? `/${text}` : text;
  return /^[\w./=:@+-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`;
}

function failure({ message, stage, task, position, stackTrace }) {
  const place = [
    ['stage', stage],
    ['task', task],
    ['input position', position],
  ]
    .filter(([, value]) => value != null)
    .map((pair) => pair.join(' '))
    .join(', ');
  return el(
    'div',
    { id: 'failure', className: 'notice bad' },
    el('strong', {}, message),
    place && el('div', {}, `At ${place}`),
    stackTrace && el('details', {}, el('summary', {}, 'Stack trace'), el('pre', {}, stackTrace)),
  );
}

function cancelButtons(buttons) {
  return el(
    'span',
    { className: 'actions' },
    buttons.confirming
      ? [
          button('confirm-cancel', 'Yes, cancel it', buttons.send),
          button('keep', 'Keep it running', () => buttons.ask(false)),
        ]
      : button('cancel', 'Cancel job', () => buttons.ask(true)),
  );
}

const removes = (job) => job.manifest?.endsWith(`-removed-${job.id}.json`);
const isPrinted = (job) => job.output.startsWith('_printed-');

/** The job that published the newest version at this one's path, if that is a later one. */
async function successorOf(job) {
  if (!job.manifest || job.pruned || isPrinted(job)) return null;
  const [newest] = await get(`jobs?${encode({ output: job.output, state: 'SUCCEEDED', limit: 1 })}`);
  // The keys of one path's manifests sort by version.
  return newest?.manifest > job.manifest ? newest : null;
}

function replacement(successor) {
  return notice(
    `This result was ${removes(successor) ? 'removed' : 'replaced'}. The path was last changed by `,
    jobLink(successor.id, successor.name || successor.id, { id: 'successor' }),
    ` on ${moment(successor.endedAt)}.`,
  );
}

function resumption({ id, resume: { from, inheritedTasks, keptUntil, by, bySameRequest } }, trusted) {
  const how = trusted
    ? ['To go on from there:', el('pre', { className: 'command' }, `mayfly resume ${id}`)]
    : ['To go on from there, send the statement again under the same mayfly.key.'];
  const went = bySameRequest ? 'It was resumed by ' : 'Its work went to another request, ';
  return el(
    'div',
    { id: 'resumption' },
    from &&
      notice(
        'It resumes ',
        jobLink(from, from),
        `, whose work ${count(inheritedTasks)} of its tasks began with.`,
      ),
    by && notice(went, jobLink(by, by), '.'),
    keptUntil > 0 && notice(`Its committed work is kept until ${moment(keptUntil)}. `, how),
  );
}

/** The command names the version, since the path may hold a newer one by now. */
function result(job, successor) {
  if (job.state === 'SUCCEEDED' && isPrinted(job)) {
    return card('result', 'Result', 'Its rows were for the client that asked, and are not kept.');
  }
  if (job.unverified) {
    return card('result', 'Result', `This result is gone from ${job.output}, and may be lost.`);
  }
  if (job.pruned) {
    return card('result', 'Result', `This result was pruned or removed from ${job.output}.`);
  }
  if (removes(job)) {
    return card('result', 'Result', `This job removed the output at ${job.output}.`);
  }
  return (
    job.manifest &&
    card(
      'result',
      'Result',
      successor && replacement(successor),
      successor ? 'To download this earlier version:' : `It is published at ${job.output}. To download it:`,
      el('pre', { className: 'command' }, `mayfly get ${shellWord(job.manifest)} result-${job.id}`),
    )
  );
}

function stages(job) {
  const money = (amount) => bar(amount / (job.cost.dollars || 1), dollars(amount), 'short');
  // Early merges that were never needed have no tasks.
  const withTasks = [...job.stages.entries()].filter(([, stage]) => stage.tasks > 0);
  const rows = withTasks.map(([index, stage]) => [
    `stage-${index}`,
    el(
      'div',
      { className: 'wrapped' },
      `${index}. ${stage.name}`,
      stage.inputs?.length > 0 && el('div', { className: 'quiet' }, `fed by ${stage.inputs.join(', ')}`),
      stage.plan && el('div', { className: 'quiet' }, stage.plan),
    ),
    progress(stage.done),
    `${count(stage.finished)} of ${count(stage.tasks)}${stage.running ? `, ${count(stage.running)} running` : ''}`,
    stage.startedAt && span((stage.endedAt || now()) - stage.startedAt),
    count(stage.rows),
    bytes(stage.bytes),
    money(stage.cost.dollars),
  ]);
  const rest = job.stages.reduce((left, stage) => left - stage.cost.dollars, job.cost.dollars);
  if (rest > 1e-9) rows.push(['between-tasks', 'Workers starting and idle', '', '', '', '', '', money(rest)]);
  return card(
    'stages',
    'Stages',
    table(
      ['Stage', 'Input covered', 'Tasks finished', 'Time', 'Rows written', 'Bytes written', 'Cost'],
      rows,
      job.submittedAt ? 'This job has no tasks.' : 'The plan has not been submitted.',
    ),
  );
}

function whatItRuns({ text, cut }) {
  const note = `This is cut. The job ran all of it, but only the first ${count(text.length - 1)} characters are kept.`;
  return card('source', 'What it runs', cut && notice(note), el('pre', {}, text));
}

/** `buttons` is false if the user may not cancel the job, or already has. */
function jobSummary(job, { source, successor, trusted }, buttons) {
  const { counts, cost, limits, waited } = job;
  const { secondsLeft } = job.progress;
  const facts = [
    job.id,
    `by ${job.analyst}`,
    moment(job.submittedAt || job.reservedAt),
    `to ${job.output}`,
    limits.deadlineMs && `deadline ${span(limits.deadlineMs)}`,
    limits.maxDollars && `at most ${dollars(limits.maxDollars)}`,
    limits.priority && `priority ${limits.priority}`,
  ];
  return [
    el(
      'div',
      { className: 'title' },
      el('h1', {}, job.name || job.id),
      jobBadges(job),
      el('span', { id: 'overall' }, progress(job.progress.done), ' done'),
      buttons && ['RESERVED', 'RUNNING'].includes(job.state) && cancelButtons(buttons),
    ),
    el(
      'p',
      { className: 'facts' },
      facts.filter(Boolean).map((fact) => el('span', {}, fact)),
    ),
    job.waitingFor && notice(el('strong', {}, 'Waiting: '), job.waitingFor),
    job.cancelledBy && notice(`Cancelled by ${job.cancelledBy} on ${moment(job.endedAt)}.`),
    job.failure && failure(job.failure),
    job.resume && resumption(job, trusted),
    tiles([
      [job.endedAt ? 'from submit to end' : 'since submit', elapsed(job) || '–'],
      waited.slotMs && ['waited for a free slot', span(waited.slotMs)],
      waited.workersMs && ['waited for workers', span(waited.workersMs)],
      waited.storageMs && ['waited for storage', span(waited.storageMs)],
      !job.endedAt && ['left, about', secondsLeft == null ? '–' : span(secondsLeft * 1000)],
      [
        `${count(Math.round(cost.gbSeconds))} GB-s, ${count(cost.storageReads + cost.storageWrites)} requests`,
        dollars(cost.dollars),
      ],
      ['of input read', bytes(counts.inputBytes)],
      [`attempts, ${count(counts.resumes)} resumed`, count(counts.grants)],
      ['checkpoints', count(counts.checkpoints)],
      ['hand-offs', count(counts.handoffs)],
      ['lost workers', count(counts.lost)],
      ['late writes fenced', count(counts.fenced)],
      counts.badRecords && ['bad records set aside', count(counts.badRecords)],
    ]),
    result(job, successor),
    stages(job),
    source.text ? whatItRuns(source) : null,
  ];
}

export function jobView(box, fragment, poll) {
  const id = fragment.get('job');
  const path = `jobs/${encodeURIComponent(id)}`;
  const [summary, times, trouble] = [el('div', {}), el('div', {}), el('div', {})];
  const timeline = new Timeline();
  let [job, about, mayCancel] = [null, {}, false];
  // The buttons work from the last answer, so that they respond while no scheduler does.
  const draw = () => fill(summary, jobSummary(job, about, mayCancel && !isCancelling(id) && buttons));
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
  box.append(summary, times, trouble, timeline.element);
  return async (me, _cluster, isCurrent) => {
    const fresh = await get(path);
    const source = about.source?.text ? about.source : await get(`${path}/source`);
    // A new leader describes a job before it lists any.
    const successor = await successorOf(fresh).catch(() => about.successor);
    if (!isCurrent()) return;
    about = { source, successor, trusted: me.trusted };
    [job, mayCancel] = [fresh, me.admin || me.name === fresh.analyst];
    draw();
    const version = JSON.stringify(job);
    if ((version !== drawn || !job.endedAt) && performance.now() >= nextDraw) {
      // A past job's attempts come from storage, and the rest of its page does not need them.
      const attempts = await get(`${path}/attempts`).catch((error) => {
        fill(trouble, notice(`The attempts can't be shown: ${error.message}`));
      });
      if (!attempts) return;
      const { outages } = await get(`incidents?${encode({ from: job.reservedAt, to: job.endedAt })}`);
      const partial = `The timeline has only ${count(attempts.length)} of this job's ${count(job.counts.grants)} attempts.`;
      fill(trouble, attempts.length < job.counts.grants ? notice(partial) : []);
      timeline.show(job, attempts, outages);
      // A leader of 0.6.0 has no such route.
      const summed = await get(`${path}/times`).catch((error) => {
        if (!error.final) throw error;
      });
      fill(times, summed ? whereTheTimeWent(summed) : []);
      drawn = version;
      // A large job's attempts run to megabytes, so they are fetched less often.
      nextDraw = performance.now() + attempts.length;
    }
  };
}
