// Where a job's time went. The leader sums it up by stage, so its size does not grow with the attempts.

import { count, el, span } from './dom.js';
import { card, quiet, table } from './parts.js';

/** Each part's words, and the colour in style.css that it shares with parts of its kind. */
const PARTS = {
  COMPUTING: ['computing', 'finished'],
  COMPILING: ['compiling', 'yielded'],
  COLLECTING: ['collecting garbage', 'yielded'],
  STARTING: ['starting', 'handed-off'],
  RESTORING: ['restoring', 'handed-off'],
  READING: ['waiting for reads', 'running'],
  TURN: ['waiting for a turn to write', 'lost'],
  WRITING: ['writing', 'lost'],
  LOG: ['waiting for the log', 'stopped'],
  STARVED: ['waiting for a core', 'failed'],
  BLOCKED: ["waiting in the job's own code", 'stopped'],
  UNREPORTED: ['not reported', 'rule'],
};

const CAUSES = {
  MORE_WORK: 'More work',
  HOT_KEY: 'A hot key',
  LOST_WORKER: 'A lost worker',
  FAILURE: 'A failure',
  SLOW_HOST: 'A slow host',
  STORE: 'The store',
  OTHERS: 'Waiting for others',
  OWN_CODE: 'Its own code',
};

const LEAST_NAMED_SHARE = 0.05;

/** A bar of pieces, each of which is a share of its width, a colour and a title. */
function strip(pieces) {
  const piece = ([share, colour, title = '']) => {
    const element = el('i', { title });
    element.style.width = `${share * 100}%`;
    element.style.background = colour ? `var(--${colour})` : 'none';
    return element;
  };
  return el('span', { className: 'strip' }, pieces.map(piece));
}

function course({ startedMs, done }, wholeMs) {
  const between = (from, to, ...rest) => [Math.max(0, to - from) / Math.max(1, wholeMs), ...rest];
  return strip([
    between(0, startedMs),
    ...(done
      ? [
          between(startedMs, done.halfMs, 'finished', 'until half were done'),
          between(done.halfMs, done.ninetyMs, 'yielded', 'until 90% were done'),
          between(done.ninetyMs, done.lastMs, 'lost', 'the tail'),
        ]
      : [between(startedMs, wholeMs, 'running', 'not finished')]),
  ]);
}

function spent({ micros }) {
  const whole = Object.values(micros).reduce((sum, time) => sum + time, 0);
  const parts = Object.entries(micros).map(([part, time]) => {
    const [words, colour] = PARTS[part] ?? PARTS.UNREPORTED;
    return [time / whole, colour, `${words} ${Math.round((100 * time) / whole)}%`];
  });
  const named = parts.filter(([share]) => share >= LEAST_NAMED_SHARE).sort(([a], [b]) => b - a);
  return el(
    'div',
    { className: 'wrapped' },
    strip(parts),
    el('div', { className: 'quiet' }, named.map(([, , words]) => words).join(', ')),
  );
}

function heading({ number, name, operators }) {
  const lines = Object.entries(operators).map(([operator, rows]) => `${operator}: ${count(rows)}`);
  return el(
    'div',
    { className: 'wrapped' },
    `${number}. ${name}`,
    lines.length > 0 &&
      el('details', {}, el('summary', {}, "Each operator's rows"), el('pre', {}, lines.join('\n'))),
  );
}

function lastTasks(stages) {
  const items = stages.flatMap(({ number, late }) =>
    late.map(({ task, cause, lostMs, why }) =>
      el(
        'li',
        {},
        el('strong', {}, CAUSES[cause] ?? 'Something unknown'),
        ` made task ${task} of stage ${number} late by ${span(lostMs)}. ${why}`,
      ),
    ),
  );
  return items.length === 0
    ? quiet('No task was notably later than its peers.')
    : el('ul', { id: 'late', className: 'wrapped' }, items);
}

export function whereTheTimeWent({ stages, wholeMs, attempts, missingAttempts }) {
  if (stages.length === 0) return [];
  const rows = stages.map((stage) => [
    `times-${stage.number}`,
    heading(stage),
    course(stage, wholeMs),
    span(stage.startedMs),
    ...['halfMs', 'ninetyMs', 'lastMs'].map((mark) => stage.done && span(stage.done[mark])),
    spent(stage.account),
  ]);
  return card(
    'times',
    'Where the time went',
    missingAttempts > 0 &&
      quiet(`This has only ${count(attempts)} of the job's ${count(attempts + missingAttempts)} attempts.`),
    table(['Stage', 'From the submit', 'Began', 'Half done', '90%', 'Last', 'Spent'], rows),
    el('h2', {}, 'Why the last tasks were last'),
    lastTasks(stages),
  );
}
