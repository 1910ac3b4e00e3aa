// The view of one job: its totals, its timeline, its critical path and the task that is picked.

import { ask, bar, card, count, element, legend, pill, sum, table, tiles, time } from "./common.js";
import { OTHERS, layOut } from "./layout.js";
import { progress, submitted } from "./lists.js";
import { keepFresh, show } from "./refresh.js";
import { Timeline } from "./timeline.js";

const PARTS = ["queueing", "fetching", "compute", "storing", "restarts", "other"];
const SHOWN_ROWS = 10;
const SHOWN_FAILURES = 100;
const HINT = "Scroll to zoom, drag to move, click for a task, double-click to see all.";

export function showJob(view, startOfId) {
  const [top, summary, failure, key, path, picked] = Array.from({ length: 6 }, () => element("div"));
  const tasks = [];
  const pick = (task) => showTask(picked, timeline, task);
  const timeline = new Timeline(pick);
  const chart = card("Timeline", timeline.element, element("p.legend", HINT));
  chart.firstChild.append(key);
  key.className = "legend";
  failure.hidden = true;
  // A job that has expired, or is another user's, has no timeline. The element stays in the layout, which gives it its width.
  chart.style.visibility = "hidden";
  view.append(top, summary, failure, chart, element("div.columns", path, picked));

  let [id, version] = [null, 0];
  keepFresh(view, 1000, async () => {
    id ??= await ask("id", { job: startOfId });
    const first = await ask("tasks", { job: id, since: version, from: 0 });
    let page = first;
    for (;;) {
      for (const task of page.tasks) tasks[task.index] = task;
      if (page.next === null || !view.isConnected) break;
      page = await ask("tasks", { job: id, since: version, from: page.next });
    }
    // A task on an earlier page may change while later pages are read, so keep the first page's version.
    if (first.version !== version) timeline.setLayout(layOut(tasks));
    version = first.version;
    chart.style.visibility = "";
    timeline.setNow(page.job.elapsed_ms);
    show(top, heading(page.job));
    show(summary, totals({ ...page.job, failed: tasks.filter((task) => task.state === "failed").length }));
    show(key, colourKey(timeline.layout));
    if (first.job.ended < first.job.tasks) {
      show(path, longestRunning(tasks, page.job, pick));
      if (!picked.task) pick(tasks[0]);
      return false;
    }
    const ending = await ask("ending", { job: id });
    timeline.setPath(ending.critical_path.steps, tasks);
    const pickAt = ({ index }) => pick(tasks[index]);
    show(path, criticalPath(ending.critical_path, pickAt), slotUse(ending.slot_use, pickAt));
    const blamed = [...ending.failure_path, ...ending.failed_commands].map((index) => tasks[index]);
    failure.hidden = blamed.length === 0;
    show(failure, failurePath(blamed, pick));
    if (!picked.task || picked.task.index === 0) pick(blamed.at(-1) ?? tasks[0]);
    return true;
  });
}

function heading(job) {
  const about = element("span.faint", `${job.user} · ${submitted(job)} · `, element("span.mono", job.job));
  return element("div.title", element("h1.mono", job.label), pill(job.state), about);
}

function totals(job) {
  const made = tiles([
    ["Time", time(job.elapsed_ms)],
    ["Tasks ended", `${count(job.ended)} / ${count(job.tasks)}`],
    ["Running", count(job.running)],
    ["Queued", count(job.queued)],
    ["Reused", count(job.reused)],
    ["Failed", count(job.failed)],
    ["Cancelled", count(job.cancelled)],
  ]);
  made.children[1].append(progress(job));
  return made;
}

function colourKey({ colours }) {
  const phases = ["fetching", "queueing", "storing", "waiting", "restarts", "failed", "cancelled"];
  const named = new Map([...colours].map(([name, colour]) => [colour, colour === OTHERS ? "other entrypoints" : name]));
  return legend([...named, ...phases.map((phase) => [phase, phase])]);
}

const call = (task) => element("span.mono", task.label);

/** Says so if a table shows only `shown` of its `items`. */
const notice = (which, items, shown = SHOWN_ROWS) =>
  items.length > shown ? element("p.faint", `These are the ${count(shown)} ${which} of ${count(items.length)}.`) : null;

function longestRunning(tasks, job, pick) {
  const last = (task) => task.attempts.at(-1);
  const running = tasks.filter((task) => task.state === "running");
  running.sort((a, b) => last(a).began_ms - last(b).began_ms);
  const columns = { Task: call, Node: (task) => last(task).node, Time: (task) => time(job.elapsed_ms - last(task).began_ms) };
  const rows = table(columns, running.slice(0, SHOWN_ROWS), { open: pick, key: (task) => task.index });
  return card("Running for longest", rows, notice("oldest", running));
}

function criticalPath({ total_ms, split_ms, steps }, pick) {
  const total = (step) => sum(PARTS, (part) => step.split_ms[part]);
  const split = (parts, whole) => bar(PARTS.map((part) => [part, parts[part]]), whole);
  const longest = steps.toSorted((a, b) => total(b) - total(a)).slice(0, SHOWN_ROWS);
  const columns = {
    Task: call,
    From: (step) => time(step.stretches_ms[0][0]),
    Time: (step) => time(total(step)),
    "": (step) => split(step.split_ms, total(longest[0])),
  };
  return card(
    `Critical path: ${time(total_ms)} through ${count(steps.length)} ${steps.length > 1 ? "tasks" : "task"}`,
    split(split_ms, total_ms),
    legend(PARTS.map((part) => [part, `${part} ${time(split_ms[part])}`])),
    table(columns, steps.filter((step) => longest.includes(step)), { open: pick }),
    notice("longest", steps),
  );
}

function slotUse({ summary, entrypoints }, pick) {
  const columns = {
    Entrypoint: (row) => element("span.mono", row.entrypoint),
    Tasks: (row) => count(row.tasks),
    Compute: (row) => time(row.compute_ms),
    Longest: (row) => time(row.longest_ms),
    "Which was": (row) => call(row.slowest),
  };
  const rows = table(columns, entrypoints.slice(0, SHOWN_ROWS), { open: (row) => pick(row.slowest) });
  return card("Slots", element("p", summary), rows, notice("busiest", entrypoints));
}

function failurePath(path, pick) {
  const columns = { Task: call, Error: (task) => task.error ?? "" };
  const rows = table(columns, path.slice(-SHOWN_FAILURES), { open: pick });
  const made = card("Where it failed, from the root", notice("deepest", path, SHOWN_FAILURES), rows);
  made.classList.add("failure");
  return made;
}

function showTask(place, timeline, task) {
  if (place.task?.task === task.task) return;
  const panel = element("div");
  place.task = task;
  place.replaceChildren(panel);
  timeline.select(task);
  keepFresh(panel, 1000, async () => {
    const detail = await ask("task", { task: task.task });
    const log = panel.querySelector("pre.log");
    const isRead = log && isBeingRead(log);
    // A log that has lost its start would move under the reader, so it waits until they are done.
    const isHeld = isRead && !detail.log.startsWith(log.textContent);
    show(panel, taskCard(isHeld ? { ...detail, log: log.textContent } : detail));
    if (!isRead) panel.querySelector("pre.log")?.scrollTo(0, 1e9);
    return detail.task.ended_ms !== null && !isHeld;
  });
}

function isBeingRead(log) {
  const isAtEnd = log.scrollTop + log.clientHeight + 1 >= log.scrollHeight;
  return !isAtEnd || (!getSelection().isCollapsed && log.contains(getSelection().anchorNode));
}

// The line is pasted into a shell, so a file's name keeps no character that could mean something there.
export const getCommand = ({ handle, path }) =>
  `kiln get ${handle} -o ${handle.slice(0, 17)}${path ? ` # ${path.replace(/[^\p{L}\p{N}./_ -]/gu, "_")}` : ""}`;

function taskCard({ task, reason, failure, log, is_log_cut }) {
  const phase = (name) => (attempt) => (attempt.phases_ms[name] ? time(attempt.phases_ms[name]) : "–");
  const columns = {
    Attempt: (attempt) => `${attempt.number}, ${attempt.fate}`,
    Node: (attempt) => attempt.node,
    From: (attempt) => time(attempt.began_ms),
    Fetching: phase("fetching"),
    Queueing: phase("queueing"),
    Compute: phase("compute"),
    Storing: phase("storing"),
  };
  const made = card(
    `Task ${task.index}`,
    call(task),
    // Each part keeps its place, so that a refresh keeps the log's element.
    ...[
      task.ended_ms === null && element("p", `It ${reason}.`),
      task.attempts.length && table(columns, task.attempts),
      failure && element("pre.error", [failure.message, ...failure.backtrace].join("\n    at ")),
      is_log_cut && element("p.faint", `This is only part of its log. \`kiln logs ${task.task}\` prints all that is kept.`),
      log && element("pre.log", log),
    ].map((part) => part || Object.assign(element("p"), { hidden: true })),
    element("pre.faint", [...task.objects.map(getCommand), `kiln rerun ${task.task}`].join("\n")),
  );
  made.firstChild.append(pill(task.state));
  return made;
}
