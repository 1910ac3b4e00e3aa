// Draws a timeline. A frame costs no more than the pixels in view, however many tasks there are:
// each row is searched for its first bar in view, and bars within one pixel are drawn as one.

import { time } from "./common.js";
import { firstAfter } from "./layout.js";

export const GUTTER_PX = 84;
export const TOP_PX = 46;
const PATH = { topPx: 22, heightPx: 16 };
const LABELLED = { widthPx: 44, heightPx: 12, charPx: 6.1 };
const TICK_PX = 110;

export function paint(timeline) {
  const { canvas, frame, layout } = timeline;
  const [width, height] = [frame.width, frame.height].map((px) => Math.round(px * devicePixelRatio));
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = canvas.getContext("2d");
  const style = getComputedStyle(canvas);
  const known = new Map();
  const colour = (name) => {
    if (!known.has(name)) known.set(name, name.startsWith("#") ? name : style.getPropertyValue(`--${name}`));
    return known.get(name);
  };
  const pen = { ...frame, context, colour, now: timeline.now, selected: timeline.selected };
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  context.clearRect(0, 0, frame.width, frame.height);
  context.font = `10px ${style.getPropertyValue("--mono")}`;
  context.textBaseline = "middle";

  paintAxis(pen);
  paintRows(pen, [[timeline.path, PATH.topPx]], PATH.heightPx);
  if (timeline.path.length) caption(pen, "critical", 0, PATH.topPx + PATH.heightPx / 2);
  context.save();
  context.beginPath();
  context.rect(0, TOP_PX, frame.width, frame.height);
  context.clip();
  const top = (row) => Math.round(TOP_PX + row * frame.rowPx - frame.scrollPx);
  const first = Math.floor(frame.scrollPx / frame.rowPx);
  const inView = layout.rows.slice(first, first + Math.ceil(frame.height / frame.rowPx));
  const heightPx = Math.floor(frame.rowPx) - (frame.rowPx >= 4 ? 1 : 0);
  paintRows(pen, inView.map((row, index) => [row, top(first + index)]), heightPx);
  paintNodes(pen, layout.nodes, top);
  context.restore();
}

function caption({ context, colour }, text, x, y) {
  context.fillStyle = colour("faint");
  context.fillText(text, x, y);
}

function paintAxis(pen) {
  const leastMs = TICK_PX / pen.pxPerMs;
  const decade = 10 ** Math.floor(Math.log10(leastMs));
  const stepMs = [1, 2, 5, 10].map((factor) => factor * decade).find((step) => step >= leastMs);
  const digits = Math.max(0, -Math.floor(Math.log10(stepMs / 1000)));
  for (let tick = Math.ceil(pen.from / stepMs); tick * stepMs <= pen.until; tick++) {
    const [ms, x] = [tick * stepMs, Math.round(GUTTER_PX + (tick * stepMs - pen.from) * pen.pxPerMs)];
    pen.context.fillStyle = pen.colour("line");
    pen.context.fillRect(x, 0, 1, pen.height);
    caption(pen, stepMs >= 20000 && ms > 0 ? time(ms) : `${(ms / 1000).toFixed(digits)}s`, x + 5, 8);
  }
}

function paintNodes(pen, nodes, top) {
  let freeFrom = TOP_PX;
  for (const { name, first, count } of nodes) {
    const [from, until] = [Math.max(TOP_PX, top(first)), Math.min(pen.height, top(first + count))];
    if (from >= until || from < freeFrom) continue;
    pen.context.fillStyle = pen.colour("line");
    pen.context.fillRect(0, top(first) - 1, GUTTER_PX, 1);
    caption(pen, name.slice(0, 13), 0, from + 8);
    freeFrom = from + 14;
  }
}

/** `rows` are [bars, top] pairs. Rectangles are gathered by colour, since changing it is what costs. */
function paintRows(pen, rows, heightPx) {
  const layers = [new Map(), new Map()];
  const [labels, outlines] = [[], []];
  const x = (ms) => GUTTER_PX + (Math.max(pen.from, Math.min(ms, pen.until, pen.now)) - pen.from) * pen.pxPerMs;
  const add = (layer, colour, left, y, widthPx) => {
    if (!layer.has(colour)) layer.set(colour, []);
    layer.get(colour).push(left, y, widthPx);
  };
  for (const [row, y] of rows) {
    let paintedTo = 0;
    for (let at = firstAfter(row, pen.from); at < row.length && row[at].from < pen.until; at++) {
      const bar = row[at];
      const [left, right] = [Math.round(x(bar.from)), Math.round(x(bar.until))];
      const widthPx = Math.max(1, right - left - (right - left > 3 ? 1 : 0));
      if (bar.task.index === pen.selected) outlines.push([left, y, widthPx]);
      if (right <= paintedTo && bar.main !== "failed") continue;
      paintedTo = Math.max(right, left + 1);
      add(layers[bar.main === "failed" ? 1 : 0], bar.main, left, y, widthPx);
      let textLeft = left;
      for (const [phase, from, until] of bar.parts) {
        const [start, end] = [Math.round(x(from)), Math.min(Math.round(x(until)), left + widthPx)];
        if (end > start) add(layers[1], phase, start, y, end - start);
        if (end > start && start <= textLeft) textLeft = end;
      }
      if (heightPx >= LABELLED.heightPx && right - textLeft >= LABELLED.widthPx) labels.push([bar, textLeft, y, right - textLeft]);
    }
  }
  const { context, colour } = pen;
  for (const [name, places] of layers.flatMap((layer) => [...layer])) {
    context.fillStyle = colour(name);
    for (let at = 0; at < places.length; at += 3) context.fillRect(places[at], places[at + 1], places[at + 2], heightPx);
  }
  for (const [bar, left, y, widthPx] of labels) {
    context.fillStyle = bar.main === "waiting" ? colour("faint") : "#0c1016";
    context.fillText(bar.task.label.slice(0, (widthPx - 6) / LABELLED.charPx), left + 3, y + heightPx / 2 + 1);
  }
  context.strokeStyle = colour("text");
  for (const [left, y, widthPx] of outlines) context.strokeRect(left - 0.5, y - 0.5, widthPx + 1, heightPx + 1);
}
