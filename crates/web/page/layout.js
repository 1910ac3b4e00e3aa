// Puts each node's attempts on as many rows as keep them from overlapping.

const PALETTE = ["#4c9be8", "#45b99a", "#8f86f0", "#5fc4e0", "#86bd5c", "#3f73cf"];
/** For the entrypoints that the palette has no colour left for. */
export const OTHERS = "#c9c39a";
const NATURAL_ORDER = new Intl.Collator("en", { numeric: true });

/** Gives the rows, the named groups of them, and a colour for each entrypoint. */
export function layOut(tasks) {
  const [byNode, parents, colours] = [new Map(), [], new Map()];
  for (const task of tasks) {
    if (!task) continue;
    if (!colours.has(task.entrypoint)) colours.set(task.entrypoint, PALETTE[colours.size] ?? OTHERS);
    for (const attempt of task.attempts) {
      const bar = toBar(task, attempt, colours.get(task.entrypoint));
      if (!bar.waits && !byNode.has(attempt.node)) byNode.set(attempt.node, []);
      // Attempts that mostly wait would break up the rows of those that compute, so they are placed last.
      (bar.waits ? parents : byNode.get(attempt.node)).push(bar);
    }
  }
  const nodes = [...byNode].sort(([a], [b]) => NATURAL_ORDER.compare(a, b));
  const [rows, groups] = [[], []];
  for (const [name, bars] of [...nodes, ["waiting", parents]]) {
    const first = rows.length;
    for (const row of pack(bars.sort((a, b) => a.from - b.from))) rows.push(row);
    groups.push({ name, first, count: rows.length - first });
  }
  return { rows, groups, colours };
}

/** Only the phases' totals are known, so they are drawn in the order that they usually come in. */
function toBar(task, attempt, colour) {
  const { fetching, queueing, compute, waiting, storing } = attempt.phases_ms;
  const [from, until] = [attempt.began_ms, attempt.ended_ms ?? Infinity];
  const waits = attempt.fate === "live" ? task.state === "waiting" : waiting > compute;
  const main = {
    live: waits ? "waiting" : colour,
    accepted: task.state === "failed" ? "failed" : waits ? "waiting" : colour,
    cancelled: "cancelled",
  }[attempt.fate] ?? "restarts";
  const parts = [
    ["fetching", from, from + fetching],
    ["queueing", from + fetching, from + fetching + queueing],
    ["storing", until - storing, until],
  ];
  return { task, attempt, from, until, waits, main, parts: parts.filter(([, a, b]) => a < b && main !== "failed") };
}

/** Each bar takes the first row that is free. `bars` are in order of their starts. */
function pack(bars) {
  const rows = [];
  // No row before this one is free before that time. Remembering that avoids searching the rows of thousands of parents.
  let [skipped, skippedUntil] = [0, Infinity];
  for (const bar of bars) {
    if (bar.from >= skippedUntil) [skipped, skippedUntil] = [0, Infinity];
    for (; skipped < rows.length && rows[skipped].at(-1).until > bar.from; skipped++) {
      skippedUntil = Math.min(skippedUntil, rows[skipped].at(-1).until);
    }
    (rows[skipped] ??= []).push(bar);
  }
  return rows;
}

/** The place in `row` of the first bar that ends after `ms`. */
export function firstAfter(row, ms) {
  let [low, high] = [0, row.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (row[middle].until > ms) high = middle;
    else low = middle + 1;
  }
  return low;
}
