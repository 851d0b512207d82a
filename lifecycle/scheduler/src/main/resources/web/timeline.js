// A job's attempts against time, on a canvas. All attempts of a task share a lane, so a hand-off
// reads as one line that changes colour. Tasks that never overlap share lanes too, so the height
// follows the number of workers rather than of tasks.

import { now as clock } from './api.js';
import { count, el, plural, span, startOf, words } from './dom.js';
import { describeOutage, drawOutage, outageLegend, within } from './outages.js';

const AXIS = 22;
const MARGIN = 10;
const MAX_HEIGHT = 480;
const MAX_LANE = 20;

/** In pixels: by how much a pointer may miss a bar, or move without dragging. */
const slack = (event) => (event.pointerType === 'touch' ? 12 : 4);

/** The legend's groups, which name colours in style.css. Later ones are drawn over earlier ones. */
const GROUPS = {
  finished: ['FINISHED'],
  running: [null],
  stopped: ['ROLLED_BACK', 'JOB_ENDED', 'WITHDRAWN'],
  yielded: ['YIELDED', 'EVICTED'],
  'handed-off': ['HANDED_OFF'],
  lost: ['EXPIRED', 'DISCONNECTED', 'DIED', 'STUCK', 'OVERTAKEN'],
  failed: ['FAILED', 'INVALID'],
};
const groupOf = ({ ending }) =>
  Object.keys(GROUPS).find((group) => GROUPS[group].includes(ending ?? null)) ?? 'stopped';

/** Returns the attempts by lane. A task takes the first lane that is free for its whole span. */
function assignLanes(attempts, now) {
  const tasks = Map.groupBy(
    attempts.toSorted((a, b) => a.startedAt - b.startedAt),
    (a) => `${a.stage}/${a.task}`,
  );
  const lanes = [];
  const freeAt = [];
  for (const own of tasks.values()) {
    const free = freeAt.findIndex((at) => at <= own[0].startedAt);
    const lane = free < 0 ? lanes.push([]) - 1 : free;
    for (const attempt of own) {
      const end = attempt.endedAt || now;
      freeAt[lane] = Math.max(freeAt[lane] ?? 0, end, attempt.fencedAt);
      lanes[lane].push({ attempt, lane, end, group: groupOf(attempt) });
    }
  }
  return lanes;
}

function tickStep(ms, width) {
  const steps = [1, 2, 5, 10, 20, 50, 100, 200, 500].concat(
    [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1800, 3600].map((seconds) => seconds * 1000),
  );
  return steps.find((step) => (step / ms) * width >= 90) ?? ms / 8;
}

export class Timeline {
  #canvas = el('canvas', { role: 'img', tabIndex: 0 });
  #legend = el('div', { className: 'legend' });
  #tooltip = el('div', { className: 'tooltip', role: 'status', hidden: true });
  #job = null;
  #lanes = [];
  #outages = [];

  /** The token of the attempt that the arrow keys have reached. */
  #chosen = null;
  #groups = new Map();
  #whole = null;
  #zoom = null;
  #drag = null;
  element = el(
    'section',
    { className: 'card', id: 'timeline', hidden: true },
    el('h2', {}, 'Attempts'),
    this.#legend,
    this.#canvas,
    this.#tooltip,
  );

  constructor() {
    const canvas = this.#canvas;
    canvas.onpointerdown = (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.#drag = { from: event, to: event };
    };
    canvas.onpointermove = (event) => {
      if (this.#drag) {
        this.#drag.to = event;
        this.#draw();
      }
      this.#describe(event);
    };
    canvas.onpointerup = (event) => {
      this.#endDrag();
      this.#describe(event);
    };
    // A finger leaves as soon as it is lifted, so its details stay until the next touch.
    canvas.onpointerleave = (event) => {
      if (event.pointerType !== 'touch') this.#tooltip.hidden = true;
    };
    canvas.onblur = canvas.onpointercancel = () => this.#dismiss();
    canvas.onkeydown = (event) => this.#press(event);
    canvas.ondblclick = () => {
      this.#zoom = null;
      this.#draw();
    };
    new ResizeObserver(() => this.#draw()).observe(this.element);
  }

  show(job, attempts, outages = []) {
    const now = job.endedAt || clock();
    this.#job = job;
    this.#lanes = assignLanes(attempts, now);
    this.#groups = Map.groupBy(this.#lanes.flat(), (bar) => bar.group);
    const last = attempts.reduce((at, a) => Math.max(at, a.endedAt, a.fencedAt), now);
    const to = Math.max(last, job.submittedAt + 1);
    this.#whole = { from: job.submittedAt, to, lane: 0, lanes: this.#lanes.length };
    this.#outages = within(outages, job.submittedAt, to);
    this.element.hidden = attempts.length === 0;
    this.#canvas.ariaLabel = `Timeline of ${count(attempts.length)} attempts`;
    this.#showLegend(attempts);
    this.#draw();
  }

  #showLegend(attempts) {
    const entry = (number, label, glyph, property, colour) => {
      const mark = el('i', {}, glyph);
      mark.style[property] = `var(--${colour})`;
      return number > 0 && el('span', {}, mark, `${count(number)} ${label}`);
    };
    const checkpoints = attempts.reduce((sum, a) => sum + a.checkpoints.length, 0);
    const zombies = attempts.filter((a) => a.fencedAt).length;
    this.#legend.replaceChildren(
      ...[
        ...Object.keys(GROUPS).map((group) =>
          entry(this.#groups.get(group)?.length, group.replace('-', ' '), '', 'background', group),
        ),
        entry(checkpoints, plural(checkpoints, 'checkpoint'), '❙', 'color', 'ink'),
        entry(zombies, `${plural(zombies, 'zombie')} fenced`, '✕', 'color', 'fenced'),
        ...outageLegend(this.#outages),
        el(
          'span',
          { className: 'hint' },
          'Point, tap or press ← → for details. Drag to zoom, double-click to go back',
        ),
      ].filter(Boolean),
    );
  }

  /** Converts between times and lanes, and pixels, for what is in view. */
  #scale() {
    const view = this.#zoom ?? this.#whole;
    const width = this.#canvas.clientWidth - 2 * MARGIN;
    const laneHeight = Math.min(MAX_LANE, MAX_HEIGHT / view.lanes);
    const perMs = width / (view.to - view.from);
    return {
      view,
      width,
      laneHeight,
      x: (at) => MARGIN + (at - view.from) * perMs,
      y: (lane) => AXIS + (lane - view.lane) * laneHeight,
      time: (x) => view.from + (x - MARGIN) / perMs,
      lane: (y) => view.lane + Math.floor((y - AXIS) / laneHeight),
    };
  }

  #draw() {
    if (this.element.hidden || !this.element.isConnected) return;
    const scale = this.#scale();
    const canvas = this.#canvas;
    const height = Math.ceil(AXIS + scale.view.lanes * scale.laneHeight + 4);
    canvas.style.height = `${height}px`;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = height * devicePixelRatio;
    const pen = canvas.getContext('2d');
    pen.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(canvas);
    const use = (colour) => {
      pen.fillStyle = pen.strokeStyle = style.getPropertyValue(`--${colour}`);
    };
    const { from, to, lane, lanes } = scale.view;
    const inView = (bar) =>
      bar.lane >= lane &&
      bar.lane < lane + lanes &&
      bar.attempt.startedAt <= to &&
      Math.max(bar.end, bar.attempt.fencedAt) >= from;
    this.#drawAxis(pen, scale, use, height);
    const shown = Object.keys(GROUPS).flatMap((group) => {
      const bars = (this.#groups.get(group) ?? []).filter(inView);
      use(group);
      for (const bar of bars) drawBar(pen, scale, bar);
      return bars;
    });
    use('ink');
    for (const bar of shown) drawCheckpoints(pen, scale, bar);
    for (const outage of within(this.#outages, from, to)) {
      drawOutage(pen, use, scale.x(outage.from), scale.x(outage.to), AXIS - 4, height);
    }
    // A zombie is drawn over its successor, so it gets an outline first.
    for (const [colour, outline] of [
      ['card', 2],
      ['fenced', 0],
    ]) {
      use(colour);
      for (const bar of shown.filter((bar) => bar.attempt.fencedAt)) drawZombie(pen, scale, bar, outline);
    }
    if (this.#drag) {
      const { from: a, to: b } = this.#drag;
      use('ink');
      pen.strokeRect(a.offsetX, a.offsetY, b.offsetX - a.offsetX, b.offsetY - a.offsetY);
    }
  }

  #drawAxis(pen, scale, use, height) {
    const { from, to } = scale.view;
    const origin = this.#job.submittedAt;
    const step = tickStep(to - from, scale.width);
    pen.font = '11px system-ui, sans-serif';
    for (let at = Math.ceil((from - origin) / step) * step; origin + at <= to; at += step) {
      const x = Math.round(scale.x(origin + at));
      use('rule');
      pen.fillRect(x, 4, 1, height);
      use('quiet');
      pen.fillText(step < 1000 ? `${at / 1000} s` : span(at), x + 4, 13);
    }
  }

  #endDrag() {
    if (!this.#drag) return;
    const { from: a, to: b } = this.#drag;
    const scale = this.#scale();
    const [from, to] = [a, b].map((point) => scale.time(point.offsetX)).sort((p, q) => p - q);
    const [first, last] = [a, b]
      .map((point) => Math.min(this.#lanes.length - 1, Math.max(0, scale.lane(point.offsetY))))
      .sort((p, q) => p - q);
    if (Math.abs(a.offsetX - b.offsetX) > slack(a) && to - from >= 1) {
      const flat = Math.abs(a.offsetY - b.offsetY) <= slack(a);
      this.#zoom = { ...scale.view, from, to, ...(!flat && { lane: first, lanes: last - first + 1 }) };
    }
    this.#drag = null;
    this.#draw();
  }

  #dismiss() {
    this.#tooltip.hidden = true;
    this.#drag = null;
    this.#draw();
  }

  /** The arrows go through the attempts lane by lane. Like Escape, they end a zoom. */
  #press(event) {
    const step = { ArrowRight: 1, ArrowLeft: -1, Escape: 0 }[event.key];
    if (step === undefined || event.altKey || event.metaKey) return;
    event.preventDefault();
    this.#zoom = null;
    this.#dismiss();
    if (step === 0) return;
    const bars = this.#lanes.flat();
    const at = bars.findIndex(({ attempt }) => attempt.token === this.#chosen);
    const bar = bars.at(at < 0 ? 0 : (at + step) % bars.length);
    this.#chosen = bar.attempt.token;
    const [scale, { left, top }] = [this.#scale(), this.#canvas.getBoundingClientRect()];
    this.#showDetails(bar, left + scale.x(bar.attempt.startedAt), top + scale.y(bar.lane));
  }

  #describe(event) {
    const scale = this.#scale();
    const lane = (!this.#drag && this.#lanes[scale.lane(event.offsetY)]) || [];
    const near = (pixels) =>
      lane.findLast(
        ({ attempt, end }) =>
          attempt.startedAt <= scale.time(event.offsetX + pixels) &&
          scale.time(event.offsetX - pixels) <= end,
      );
    const bar = near(2) ?? near(slack(event));
    if (bar) this.#showDetails(bar, event.clientX, event.clientY);
    else this.#tooltip.hidden = true;
  }

  #showDetails(bar, x, y) {
    this.#tooltip.hidden = false;
    const { attempt, end } = bar;
    const saves = attempt.checkpoints.length;
    const ending = attempt.ending ? words(attempt.ending) : 'running';
    this.#tooltip.textContent = [
      `${this.#job.stages[attempt.stage]?.name}, task ${attempt.task}, token ${attempt.token}`,
      `worker ${attempt.worker} on ${attempt.host}`,
      `${span(end - attempt.startedAt)} from position ${count(attempt.startPosition)}, ` +
        `${count(saves)} ${plural(saves, 'checkpoint')}`,
      attempt.detail ? `${ending}: ${startOf(attempt.detail, 300)}` : ending,
      attempt.fencedAt && `came back ${span(attempt.fencedAt - end)} after its lease, and was refused`,
      ...within(this.#outages, attempt.startedAt, end).slice(0, 5).map(describeOutage),
    ]
      .filter(Boolean)
      .join('\n');
    // Its width depends on the room to its right.
    this.#tooltip.style.left = '0';
    const { offsetWidth, offsetHeight, style } = this.#tooltip;
    style.left = `${Math.max(8, Math.min(x + 14, innerWidth - offsetWidth - 8))}px`;
    style.top = `${Math.min(y + 14, innerHeight - offsetHeight - 8)}px`;
  }
}

/** A lane can be thinner than a pixel. Bars are not, so that a rare failure stays visible. */
const thickness = ({ laneHeight }) => (laneHeight >= 4 ? laneHeight * 0.75 : Math.max(1, laneHeight));

function drawBar(pen, scale, { attempt, lane, end }) {
  const left = scale.x(attempt.startedAt);
  const width = Math.max(1, scale.x(end) - left - 1);
  if (scale.laneHeight < 6) {
    pen.fillRect(left, scale.y(lane), width, thickness(scale));
  } else {
    pen.beginPath();
    pen.roundRect(left, scale.y(lane), width, thickness(scale), 2.5);
    pen.fill();
  }
}

function drawCheckpoints(pen, scale, { attempt, lane }) {
  pen.globalAlpha = Math.min(0.7, scale.laneHeight / 4);
  for (const at of attempt.checkpoints) {
    pen.fillRect(scale.x(at) - 1.5, scale.y(lane), 1.5, thickness(scale));
  }
  pen.globalAlpha = 1;
}

/** A dashed line from the end of the lease to a cross where its holder was refused. */
function drawZombie(pen, scale, { attempt, lane, end }, outline) {
  const [x, y] = [scale.x(attempt.fencedAt), scale.y(lane) + thickness(scale) / 2];
  const arm = Math.min(4.5, Math.max(2.5, scale.laneHeight / 2));
  const stroke = (lineWidth, dashes, ...lines) => {
    pen.lineWidth = lineWidth + outline;
    pen.setLineDash(dashes);
    pen.stroke(new Path2D(lines.map(([a, b, c, d]) => `M${a} ${b}L${c} ${d}`).join('')));
  };
  if (scale.laneHeight >= 2) stroke(1.5, [3, 3], [scale.x(end), y, x, y]);
  stroke(2, [], [x - arm, y - arm, x + arm, y + arm], [x - arm, y + arm, x + arm, y - arm]);
}
