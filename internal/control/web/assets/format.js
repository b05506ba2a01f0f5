// Numbers for people, and elements built without HTML, since keys and names
// come from strangers.

export function element(tag, className, ...children) {
  const e = document.createElement(tag);
  e.className = className;
  e.append(...children);
  return e;
}

export const count = n => n.toLocaleString("en-US");

export function duration(ms) {
  for (const [unit, size] of [["d", 864e5], ["h", 36e5], ["min", 6e4], ["s", 1e3]]) {
    if (ms >= size) return `${+(ms / size).toFixed(ms < 10 * size ? 1 : 0)} ${unit}`;
  }
  return `${Math.round(ms)} ms`;
}

export function bytes(n) {
  for (const [unit, size] of [["TiB", 2 ** 40], ["GiB", 2 ** 30], ["MiB", 2 ** 20], ["KiB", 2 ** 10]]) {
    if (n >= size) return `${+(n / size).toFixed(n < 10 * size ? 1 : 0)} ${unit}`;
  }
  return `${n} B`;
}

export const tone = lagMs => lagMs < 1000 ? "good" : lagMs < 5000 ? "slow" : "bad";
