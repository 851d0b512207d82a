// The controls that narrow a view. Their values live in the URL's fragment, so a view can be
// bookmarked, sent to someone and gone back to.

import { el, moment } from './dom.js';
import { fill } from './redraw.js';

const HOUR_MS = 3_600_000;

function atHour(daysAgo, hour) {
  const date = new Date();
  date.setDate(date.getDate() - daysAgo);
  return date.setHours(hour, 0, 0, 0);
}

const localTime = (text) => Date.parse(text) || null;

/** Each has a name, and a function that gives its start and its end. Either may be missing. */
const PERIODS = {
  all: ['Any time', () => []],
  night: ['Last night', () => [atHour(1, 18), atHour(0, 8)]],
  day: ['Last 24 hours', () => [Date.now() - 24 * HOUR_MS]],
  week: ['Last 7 days', () => [Date.now() - 7 * 24 * HOUR_MS]],
  between: ['Between…', (filters) => [localTime(filters.get('from')), localTime(filters.get('to'))]],
};

/** Spells the values that are set, for a fragment or a query. */
export const encode = (values) =>
  Object.entries(values)
    .filter(([, value]) => value)
    .map(([name, value]) => `${name}=${encodeURIComponent(value)}`)
    .join('&');

export const options = (pairs) => pairs.map(([value, text]) => el('option', { value }, text));

export class Filters {
  #values;
  #changed;
  #hint = el('span', { className: 'quiet' });

  /** While it shows, the style sheet hides the results, which would read as all clear. */
  #reversed = el(
    'p',
    { className: 'notice bad reversed', role: 'alert', hidden: true },
    'This period has no time in it. Its end must be after its start.',
  );

  /** `changed` is called when the user has changed a value. */
  constructor(fragment, defaults, changed) {
    this.#values = { ...defaults, ...Object.fromEntries(fragment) };
    this.#changed = changed;
  }

  get(name) {
    return this.#values[name] ?? '';
  }

  set(name, value) {
    this.#values[name] = value;
    history.replaceState(null, '', `#${encode(this.#values)}`);
    this.#changed();
  }

  /** An `input` or a `select` that shows and sets one value. */
  control(tag, name, label, properties, ...children) {
    const control = el(tag, { id: name, ariaLabel: label, ...properties }, ...children);
    control.value = this.get(name);
    control.oninput = () => this.set(name, control.value);
    return control;
  }

  periodControls() {
    const names = Object.entries(PERIODS).map(([value, [text]]) => [value, text]);
    const choice = this.control('select', 'period', 'Period', {}, options(names));
    const ends = [
      this.control('input', 'from', 'From', { type: 'datetime-local' }),
      this.control('input', 'to', 'To', { type: 'datetime-local' }),
    ];
    choice.onchange = () => {
      for (const end of ends) end.hidden = choice.value !== 'between';
      this.period();
    };
    choice.onchange();
    return [choice, ...ends, this.#hint, this.#reversed];
  }

  /** The chosen period, as the API takes it. Its dates are shown anew, since midnight moves them. */
  period() {
    const known = Object.hasOwn(PERIODS, this.get('period')) ? this.get('period') : 'all';
    const [from, to] = PERIODS[known][1](this);
    fill(this.#hint, known === 'night' ? `${moment(from)} to ${moment(to)}` : []);
    this.#reversed.hidden = !(from && to && from >= to);
    return { from, to };
  }
}
