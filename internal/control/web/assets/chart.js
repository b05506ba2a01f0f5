// Lag over time, on a logarithmic scale, so that 30 ms and 30 s both show.
import { duration, element } from "./format.js";

const series = [
  { field: "stores_ms", name: "slowest range", tone: "other" },
  { field: "capture_ms", name: "slowest capture node", tone: "good" },
];
const levels = [1, 10, 100, 1e3, 1e4, 6e4, 6e5, 36e5, 864e5];
const margin = { left: 50, right: 14, top: 8, bottom: 22 };

function shape(tag, attributes, ...children) {
  const e = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) e.setAttribute(name, value);
  e.append(...children);
  return e;
}

export function drawChart(svg, legend, history, now) {
  const { width, height } = svg.getBoundingClientRect();
  const worst = Math.max(1000, ...history.flatMap(h => series.map(s => h[s.field] ?? 0)));
  const top = levels.find(level => level >= worst) ?? levels.at(-1);
  const shown = Math.max(6e4, now - history[0].at);
  const x = at => margin.left + (width - margin.left - margin.right) * Math.max(0, 1 - (now - at) / shown);
  const y = ms => margin.top + (height - margin.top - margin.bottom) * Math.max(0, 1 - Math.log(Math.max(ms, 1)) / Math.log(top));

  const shapes = [];
  for (const level of levels.filter(level => level <= top)) {
    shapes.push(
      shape("line", { x1: margin.left, x2: x(now), y1: y(level), y2: y(level) }),
      shape("text", { x: margin.left - 8, y: y(level) + 4, "text-anchor": "end" }, duration(level)));
  }
  const labelWidth = 56, fits = step => x(now) - x(now - step) >= labelWidth;
  const step = (shown <= 12e4 ? [15e3, 3e4, 6e4] : [6e4, 12e4, 3e5]).find(fits) ?? shown;
  for (let ago = 0; ago <= shown; ago += step) {
    const label = ago === 0 ? "now" : step < 6e4 ? `−${ago / 1e3} s` : `−${duration(ago)}`;
    shapes.push(shape("text", { x: x(now - ago), y: height - 3, "text-anchor": "middle" }, label));
  }
  for (const { field, tone } of series) {
    // A sample with nothing to measure leaves a gap.
    const d = history.map((h, i) => h[field] == null ? "" : `${history[i - 1]?.[field] == null ? "M" : "L"}${x(h.at)} ${y(h[field])}`);
    shapes.push(shape("path", { class: `series ${tone}`, d: d.join("") }));
  }
  svg.replaceChildren(...shapes);
  legend.replaceChildren(...series.map(s => element("span", `swatch ${s.tone}`, s.name)));
}
