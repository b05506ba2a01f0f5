// The keyspace as squares in key order. The server has already folded the
// ranges into a bounded number of cells, each showing its slowest range.
import { count, duration, element } from "./format.js";

const scale = [
  { below: 100, colour: "#14b8a6" },
  { below: 300, colour: "#8fd18a" },
  { below: 1000, colour: "#f5cf52" },
  { below: 5000, colour: "#f28c38" },
  { below: Infinity, colour: "#dc2f45" },
];
const unknown = "#8d9bab";
const largestCell = 48;

export class Keyspace {
  cells = [];
  pointer = null;

  constructor(canvas, legend, note) {
    Object.assign(this, { canvas, note });
    legend.append(...scale.map(({ below, colour }) => {
      const swatch = element("span", "swatch", below < Infinity ? `< ${duration(below)}` : "more");
      swatch.style.setProperty("--tone", colour);
      return swatch;
    }));
    canvas.onpointermove = e => { this.pointer = e; this.describe(); };
    canvas.onpointerleave = () => { this.pointer = null; this.describe(); };
  }

  draw(cells) {
    const { width, height } = this.canvas.getBoundingClientRect();
    let columns = Math.max(1, Math.ceil(width / largestCell));
    while (Math.ceil(cells.length / columns) * (width / columns) > height) columns++;
    const size = width / columns, gap = size > 14 ? 2 : 1;
    Object.assign(this, { cells, columns, size });

    this.canvas.width = width * devicePixelRatio;
    this.canvas.height = height * devicePixelRatio;
    const pen = this.canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    cells.forEach((cell, i) => {
      pen.fillStyle = cell.lag_ms == null ? unknown : scale.find(s => cell.lag_ms < s.below).colour;
      pen.beginPath();
      pen.roundRect(i % columns * size, Math.floor(i / columns) * size, size - gap, size - gap, size / 7);
      pen.fill();
    });
    this.describe();
  }

  describe() {
    const p = this.pointer, most = Math.max(...this.cells.map(c => c.ranges));
    const cell = p && this.cells[Math.floor(p.offsetY / this.size) * this.columns + Math.floor(p.offsetX / this.size)];
    if (!cell) {
      const each = most > 1 ? `the slowest of up to ${count(most)} ranges` : "a range";
      this.note.textContent = `In key order; each square is ${each}. Point at one for its keys.`;
      return;
    }
    const leader = cell.store ? ` on store ${cell.store}` : "";
    const lag = cell.lag_ms == null ? "not heard of yet" : `${duration(cell.lag_ms)} behind`;
    const cause = cell.cause ? ` (${cell.cause.replace("_", " ")})` : "";
    const name = cell.range ? `Range ${cell.range}` : "Keys that no leader has reported";
    this.note.textContent = `${name}${leader}, from ${cell.start}: ${lag}${cause}`;
  }
}
