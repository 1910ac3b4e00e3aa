// Draws a timeline. The bars are written straight into an image, since a call to the canvas for each
// of 20,000 takes several frames' time. Each row is searched for its first bar in view.

import { time } from "./common.js";
import { firstAfter } from "./layout.js";

export const GUTTER_PX = 84;
export const TOP_PX = 46;
const PATH = { topPx: 22, heightPx: 16 };
const LABELLED = { widthPx: 44, heightPx: 12, charPx: 6.1 };
const TICK_PX = 110;
/** A narrower bar shows no phases. */
const DETAILED_PX = 12;

const sheet = { canvas: document.createElement("canvas"), image: new ImageData(300, 150) };

export function paint(timeline) {
  const { canvas, frame, layout } = timeline;
  const [width, height] = [frame.width, frame.height].map((px) => Math.round(px * devicePixelRatio));
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = canvas.getContext("2d");
  const style = getComputedStyle(canvas);
  const colour = remembered((name) => (name.startsWith("#") ? name : style.getPropertyValue(`--${name}`).trim()));
  const shades = remembered((name) => toPixels(colour(name)));
  const { now, selected, path } = timeline;
  const pen = { ...frame, context, colour, pixel: (name, shade) => shades(name)[shade], now, selected, path };
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  context.clearRect(0, 0, frame.width, frame.height);
  context.font = `10px ${style.getPropertyValue("--mono")}`;
  context.textBaseline = "middle";

  const top = (row) => Math.round(TOP_PX + row * frame.rowPx - frame.scrollPx);
  const gapPx = frame.rowPx >= 5 ? 1 : 0;
  const first = Math.floor(frame.scrollPx / frame.rowPx);
  const inView = layout.rows.slice(first, first + Math.ceil(frame.height / frame.rowPx));
  const rows = inView.map((bars, at) => [bars, top(first + at), top(first + at + 1) - top(first + at) - gapPx]);
  paintAxis(pen);
  paintRows(pen, [[path, PATH.topPx, PATH.heightPx], ...rows]);
  if (path.length) caption(pen, "critical", 0, PATH.topPx + PATH.heightPx / 2);
  paintGroups(pen, layout.groups, top);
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

function paintGroups(pen, groups, top) {
  let freeFrom = TOP_PX;
  for (const { name, first, count } of groups) {
    const [from, until] = [Math.max(TOP_PX, top(first)), Math.min(pen.height, top(first + count))];
    if (from >= until || from < freeFrom) continue;
    pen.context.fillStyle = pen.colour("line");
    pen.context.fillRect(0, from - 1, GUTTER_PX, 1);
    caption(pen, name.slice(0, 13), 0, Math.min(from + 8, pen.height - 5));
    freeFrom = from + 14;
  }
}

/** `rows` are [bars, top, height]. Each is worked out as one line of pixels, and copied down. A row with no height shares the next one's line. */
function paintRows(pen, rows) {
  const { context, width, height } = pen;
  if (sheet.canvas.width !== width || sheet.canvas.height !== height) {
    Object.assign(sheet.canvas, { width, height });
    sheet.image = new ImageData(width, height);
  }
  const [pixels, line] = [new Uint32Array(sheet.image.data.buffer).fill(0), new Uint32Array(width)];
  const marks = { labels: [], outlines: [] };
  for (const [bars, top, heightPx] of rows) {
    paintLine(pen, line, bars, top, heightPx, marks);
    if (heightPx === 0) continue;
    const first = bars === pen.path ? top : Math.max(top, TOP_PX);
    for (let y = first; y < Math.min(top + heightPx, height); y++) pixels.set(line, y * width);
    line.fill(0);
  }
  sheet.canvas.getContext("2d").putImageData(sheet.image, 0, 0);
  context.imageSmoothingEnabled = false;
  context.drawImage(sheet.canvas, 0, 0);
  for (const [bar, left, y, widthPx] of marks.labels) {
    context.fillStyle = bar.main === "waiting" ? pen.colour("faint") : "#0c1016";
    context.fillText(bar.task.label.slice(0, (widthPx - 6) / LABELLED.charPx), left + 3, y);
  }
  context.strokeStyle = pen.colour("text");
  for (const outline of marks.outlines) context.strokeRect(...outline);
}

function paintLine(pen, line, bars, top, heightPx, marks) {
  const { from, pxPerMs, pixel } = pen;
  const until = Math.min(pen.until, pen.now);
  const x = (ms) => Math.round(GUTTER_PX + (Math.max(from, Math.min(ms, until)) - from) * pxPerMs);
  const isClear = top >= TOP_PX || bars === pen.path;
  const failed = pixel("failed", 0);
  for (let at = firstAfter(bars, from); at < bars.length && bars[at].from < until; at++) {
    const bar = bars[at];
    const left = x(bar.from);
    const widthPx = x(bar.until) - left;
    const isWide = widthPx >= DETAILED_PX;
    const right = left + Math.max(1, isWide ? widthPx - 1 : widthPx);
    // Narrow bars have no gap between them, so their shades differ. A failure is never covered.
    const fill = pixel(bar.main, isWide || bar.main === "failed" ? 0 : at % 3);
    for (let column = left; column < right; column++) if (line[column] !== failed) line[column] = fill;
    if (bar.task.index === pen.selected && isClear) marks.outlines.push([left - 0.5, top - 0.5, right - left + 1, heightPx + 1]);
    if (!isWide) continue;
    let textLeft = left;
    for (const [phase, began, ended] of bar.parts) {
      line.fill(pixel(phase, 0), x(began), Math.min(x(ended), right));
      if (x(began) <= textLeft) textLeft = x(ended);
    }
    if (isClear && heightPx >= LABELLED.heightPx && right - textLeft >= LABELLED.widthPx) {
      marks.labels.push([bar, textLeft, top + heightPx / 2 + 1, right - textLeft]);
    }
  }
}

/** A `#rrggbb` colour in three shades, each as a pixel of an image. */
function toPixels(colour) {
  const channels = [1, 3, 5].map((at) => parseInt(colour.slice(at, at + 2), 16));
  const shade = (light) => new Uint32Array(Uint8Array.of(...channels.map((it) => it * light), 255).buffer)[0];
  return [1, 0.86, 0.72].map(shade);
}

/** `make`, called only once for each name. */
function remembered(make) {
  const known = new Map();
  return (name) => known.get(name) ?? known.set(name, make(name)).get(name);
}
