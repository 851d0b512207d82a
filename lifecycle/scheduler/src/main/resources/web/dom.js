// Elements and formats. Strings only ever become text nodes, so a user's text stays text.

export function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

export const count = (number) => number.toLocaleString('en-US');

export const plural = (number, noun) => (number === 1 ? noun : `${noun}s`);

const characters = new Intl.Segmenter();

/** The start of a text, which ends between two characters. */
export const startOf = (text, length) =>
  text.length <= length
    ? text
    : text.slice(0, characters.segment(text.slice(0, length + 2)).containing(length).index);

export const words = (name) => name.toLowerCase().replaceAll('_', ' ');

/** A small job costs thousandths of a cent, and still gets two digits. */
export function dollars(amount) {
  const digits = amount > 0 && amount < 1 ? Math.max(2, 1 - Math.floor(Math.log10(amount))) : 2;
  return `$${amount.toFixed(digits).replace(/(\.\d\d+?)0+$/, '$1')}`;
}

export const moment = (ms) => new Date(ms).toLocaleString([], { dateStyle: 'medium', timeStyle: 'medium' });

export function span(ms) {
  const seconds = Math.max(0, ms) / 1000;
  if (seconds < 59.95) return `${Number(seconds.toFixed(seconds < 1 ? 3 : 1))} s`;
  const whole = Math.round(seconds);
  const [hours, minutes] = [Math.floor(whole / 3600), Math.floor(whole / 60) % 60];
  const parts =
    hours > 0
      ? [
          [hours, 'h'],
          [minutes, 'min'],
        ]
      : [
          [minutes, 'min'],
          [whole % 60, 's'],
        ];
  return parts
    .filter(([amount]) => amount > 0)
    .flat()
    .join(' ');
}

export function bytes(number) {
  const unit = Math.min(4, Math.floor(Math.log10(number || 1) / 3));
  return unit === 0 ? `${number} B` : `${(number / 1000 ** unit).toFixed(1)} ${' kMGT'[unit]}B`;
}
