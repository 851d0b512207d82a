// All that one job's page shows above its timeline.

import { bytes, count, dollars, el, moment, span } from './dom.js';
import { badge, bar, button, card, elapsed, notice, progress, table, tiles } from './parts.js';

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
    stackTrace && el('pre', {}, stackTrace),
  );
}

function cancelButtons(cancel) {
  return el(
    'span',
    { className: 'actions' },
    cancel.confirming
      ? [
          button('confirm-cancel', 'Yes, cancel it', cancel.send),
          button('keep', 'Keep it running', () => cancel.ask(false)),
        ]
      : button('cancel', 'Cancel job', () => cancel.ask(true)),
  );
}

/** The command names the version, since the path may hold a newer one by now. */
function result(job) {
  if (job.pruned) {
    return card('result', 'Result', `This result was pruned. ${job.output} holds a newer version.`);
  }
  return (
    job.manifest &&
    card(
      'result',
      'Result',
      `It is published at ${job.output}. To download it:`,
      el('pre', { className: 'command' }, `mayfly get ${shellWord(job.manifest)} result-${job.id}`),
    )
  );
}

function stages(job) {
  const money = (amount) => bar(amount / (job.cost.dollars || 1), dollars(amount), 'short');
  const rows = job.stages.map((stage, index) => [
    `stage-${index}`,
    el(
      'div',
      { className: 'wrapped' },
      `${index}. ${stage.name}`,
      stage.plan && el('div', { className: 'quiet' }, stage.plan),
    ),
    progress(stage.done),
    `${count(stage.finished)} of ${count(stage.tasks)}${stage.running ? `, ${count(stage.running)} running` : ''}`,
    stage.startedAt && span((stage.endedAt || Date.now()) - stage.startedAt),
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
      'The plan has not been submitted.',
    ),
  );
}

/** `cancel` is false if the user may not cancel the job, or already has. */
export function jobSummary(job, source, cancel) {
  const { counts, cost, limits } = job;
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
      badge(job.state),
      cancel && ['RESERVED', 'RUNNING'].includes(job.state) && cancelButtons(cancel),
    ),
    el(
      'p',
      { className: 'facts' },
      facts.filter(Boolean).map((fact) => el('span', {}, fact)),
    ),
    job.waitingFor && notice(el('strong', {}, 'Waiting: '), job.waitingFor),
    job.failure && failure(job.failure),
    tiles([
      [job.endedAt ? 'from submit to end' : 'since submit', elapsed(job) || '–'],
      !job.endedAt && ['left, about', secondsLeft == null ? '–' : span(secondsLeft * 1000)],
      [
        `${count(Math.round(cost.gbSeconds))} GB-s, ${count(cost.storageReads + cost.storageWrites)} requests`,
        dollars(cost.dollars),
      ],
      [`attempts, ${count(counts.resumes)} resumed`, count(counts.grants)],
      ['checkpoints', count(counts.checkpoints)],
      ['hand-offs', count(counts.handoffs)],
      ['lost workers', count(counts.lost)],
      ['late writes fenced', count(counts.fenced)],
      counts.badRecords && ['bad records set aside', count(counts.badRecords)],
    ]),
    result(job),
    stages(job),
    source ? card('source', 'What it runs', el('pre', {}, source)) : null,
  ];
}
