// The timeline: what is in view, and how the pointer and the keys move it.

import { element, time } from "./common.js";
import { firstAfter } from "./layout.js";
import { GUTTER_PX, TOP_PX, paint } from "./paint.js";

const MAX_ROW_PX = 18;
/** However many rows there are, they have their full height at this zoom. */
const FULL_ZOOM = 1000;
const NARROWEST_MS = 1;
/** The rest of the parents are below the edge. */
const WAITING_IN_VIEW = 12;
const DRAG_PX = 4;

export class Timeline {
  layout = { rows: [], groups: [], colours: new Map() };
  /** The critical path, as one more row. */
  path = [];
  selected = null;
  now = 1;
  /** The times at the edges, or null to show the whole job as it grows. */
  window = null;
  scrollPx = 0;
  #isStale = false;

  constructor(pick) {
    this.canvas = Object.assign(element("canvas"), { tabIndex: 0, ariaLabel: "Timeline of attempts" });
    this.tip = Object.assign(element("div.tip.mono"), { hidden: true });
    this.element = element("div.timeline", this.canvas, this.tip);
    new ResizeObserver(() => this.#redraw()).observe(this.canvas);
    this.#listen(pick);
  }

  setLayout(layout) {
    this.layout = layout;
    this.canvas.style.maxHeight = `${TOP_PX + MAX_ROW_PX * Math.max(layout.rows.length, 4)}px`;
    this.#redraw();
  }

  setNow(ms) {
    this.now = Math.max(ms, NARROWEST_MS);
    this.#redraw();
  }

  setPath(steps, tasks) {
    const bars = (step) => step.stretches_ms.map(([from, until]) =>
      ({ task: tasks[step.index], from, until, main: "accent", parts: [] }));
    this.path = steps.flatMap(bars).sort((a, b) => a.from - b.from || a.until - b.until);
    this.#redraw();
  }

  select(task) {
    this.selected = task.index;
    this.#redraw();
  }

  /** All that `paint` needs to turn times and rows into pixels. */
  get frame() {
    const [from, until] = this.window ?? [0, this.now];
    const [width, height] = [this.canvas.clientWidth, this.canvas.clientHeight];
    const waiting = this.layout.groups.at(-1)?.count ?? 0;
    const fitting = (height - TOP_PX) / (this.layout.rows.length - Math.max(0, waiting - WAITING_IN_VIEW));
    // Every node fits at first, even if rows must share a pixel. Zooming in makes them taller, until labels fit.
    const growth = Math.max(0.3, Math.log(MAX_ROW_PX / fitting) / Math.log(FULL_ZOOM));
    const rowPx = Math.min(MAX_ROW_PX, fitting * (this.now / (until - from)) ** growth);
    const scrollPx = Math.max(0, Math.min(this.scrollPx, rowPx * this.layout.rows.length - (height - TOP_PX)));
    return { from, until, width, height, rowPx, scrollPx, pxPerMs: (width - GUTTER_PX) / (until - from) };
  }

  #redraw() {
    if (this.#isStale) return;
    this.#isStale = true;
    requestAnimationFrame(() => {
      this.#isStale = false;
      if (this.canvas.clientWidth > GUTTER_PX) paint(this);
    });
  }

  #listen(pick) {
    const canvas = this.canvas;
    let draggedPx = 0;
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      if (event.shiftKey) this.#move(0, -(event.deltaY || event.deltaX));
      else this.#zoom(Math.exp(event.deltaY / 400), event.offsetX, event.offsetY);
    }, { passive: false });
    canvas.onpointerdown = (event) => {
      draggedPx = 0;
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => {
      if (!event.buttons) return this.#hover(event);
      draggedPx += Math.hypot(event.movementX, event.movementY);
      this.#move(event.movementX, event.movementY);
    };
    canvas.onpointerleave = () => (this.tip.hidden = true);
    canvas.onclick = (event) => {
      const bar = draggedPx < DRAG_PX && this.#barAt(event);
      if (bar) pick(bar.task);
    };
    canvas.ondblclick = () => this.#show(0, Infinity);
    canvas.onkeydown = (event) => {
      const [x, y] = [canvas.clientWidth / 2, canvas.clientHeight / 2];
      const steps = { ArrowLeft: [80, 0], ArrowRight: [-80, 0], ArrowUp: [0, 60], ArrowDown: [0, -60] };
      const factors = { "+": 0.7, "=": 0.7, "-": 1 / 0.7 };
      if (event.key in steps) this.#move(...steps[event.key]);
      else if (event.key in factors) this.#zoom(factors[event.key], x, y);
      else return;
      event.preventDefault();
    };
  }

  #show(from, spanMs) {
    const start = Math.max(0, Math.min(from, this.now - spanMs));
    this.window = spanMs < this.now ? [start, start + spanMs] : null;
    this.tip.hidden = true;
    this.#redraw();
  }

  #move(xPx, yPx) {
    const { from, until, pxPerMs, scrollPx } = this.frame;
    this.scrollPx = scrollPx - yPx;
    this.#show(from - xPx / pxPerMs, until - from);
  }

  /** Keeps what is under the pointer there. */
  #zoom(factor, x, y) {
    const { from, until, pxPerMs, rowPx, scrollPx } = this.frame;
    const spanMs = Math.max(NARROWEST_MS, (until - from) * factor);
    const offsetMs = Math.max(0, x - GUTTER_PX) / pxPerMs;
    this.#show(from + offsetMs * (1 - spanMs / (until - from)), spanMs);
    this.scrollPx = ((scrollPx + y - TOP_PX) / rowPx) * this.frame.rowPx - (y - TOP_PX);
  }

  #barAt({ offsetX, offsetY }) {
    const { from, pxPerMs, rowPx, scrollPx } = this.frame;
    const row = offsetY < TOP_PX ? this.path : this.layout.rows[Math.floor((offsetY - TOP_PX + scrollPx) / rowPx)];
    const ms = from + (offsetX - GUTTER_PX) / pxPerMs;
    const bar = offsetX >= GUTTER_PX && row?.[firstAfter(row, ms)];
    return bar && bar.from <= ms + 1 / pxPerMs ? bar : null;
  }

  #hover(event) {
    const bar = this.#barAt(event);
    this.tip.hidden = !bar;
    if (!bar) return;
    const place = bar.attempt ? `on ${bar.attempt.node}, ${bar.attempt.fate}` : "on the critical path";
    this.tip.textContent = `${bar.task.label}\n${time(Math.min(bar.until, this.now) - bar.from)} ${place}`;
    const left = Math.min(event.offsetX + 14, this.canvas.clientWidth - this.tip.offsetWidth);
    const top = Math.min(event.offsetY + 14, this.canvas.clientHeight - this.tip.offsetHeight);
    Object.assign(this.tip.style, { left: `${left}px`, top: `${top}px` });
  }
}
