// How a timeline shows the times in which storage or the cluster was away.

import { el, moment, span } from './dom.js';

const NAMES = { STORAGE: 'Storage was down', CLUSTER: 'No scheduler led' };
const LISTED = 5;
const STRIPE = 8;

/** The parts of the outages that lie in a period. */
export const within = (outages, from, to) =>
  outages
    .map((outage) => ({ ...outage, from: Math.max(from, outage.from), to: Math.min(to, outage.to) }))
    .filter((outage) => outage.from < outage.to);

export const describeOutage = ({ kind, from, to }) => `${NAMES[kind]} for ${span(to - from)}`;

/** The longest ones, in the order of time. */
export function outageLegend(outages) {
  const longest = new Set(outages.toSorted((a, b) => b.to - b.from - (a.to - a.from)).slice(0, LISTED));
  const entry = (outage) =>
    el(
      'span',
      { title: `From ${moment(outage.from)}` },
      el('i', { className: 'outage' }),
      describeOutage(outage),
    );
  return [
    ...outages.filter((outage) => longest.has(outage)).map(entry),
    outages.length > LISTED && el('span', {}, `and ${outages.length - LISTED} shorter`),
  ];
}

/** Fades the bars behind it, since their attempts held a lease but could commit nothing. */
export function drawOutage(pen, use, left, right, top, bottom) {
  const [width, height] = [Math.max(2, right - left), bottom - top];
  pen.save();
  pen.beginPath();
  pen.rect(left, top, width, height);
  pen.clip();
  use('card');
  pen.globalAlpha = 0.8;
  pen.fill();
  use('quiet');
  pen.lineWidth = 1;
  for (let x = left - height; x < left + width; x += STRIPE) {
    pen.moveTo(x, bottom);
    pen.lineTo(x + height, top);
  }
  pen.stroke();
  pen.restore();
}
