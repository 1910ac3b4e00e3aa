// The view of one job: its totals, its timeline, its critical path, and what failed or was reused.

import { ask, bar, button, card, count, element, legend, pill, sum, table, tiles, time } from "./common.js";
import { OTHERS, layOut } from "./layout.js";
import { progress, submitted } from "./lists.js";
import { keepFresh, show } from "./refresh.js";
import { call, showTask } from "./task.js";
import { Timeline } from "./timeline.js";

const PARTS = ["queueing", "fetching", "compute", "storing", "restarts", "commits", "other"];
const SHOWN_ROWS = 10;
const SHOWN_FAILURES = 100;
const HINT = "Scroll to zoom, drag to move, click for a task, double-click to see all.";

export function showJob(view, { id: idOrName, index }) {
  const [top, summary, failure, key, path, picked, lists] = Array.from({ length: 7 }, () => element("div"));
  const tasks = [];
  const timeline = new Timeline(choose);
  /** The reader's choice, which the address keeps. */
  function choose(task) {
    index = task.index;
    history.replaceState(history.state, "", `#/job/${task.task.split("/")[0]}/${index}`);
    showTask(picked, timeline, task);
  }
  const pick = (task) => {
    const reveal = () => picked.scrollIntoView({ block: "nearest" });
    choose(task);
    reveal();
    picked.firstChild.addEventListener("refreshed", reveal, { once: true });
  };
  const chart = card("Timeline", timeline.element, element("p.legend", HINT));
  chart.firstChild.append(key);
  key.className = "legend";
  failure.hidden = true;
  lists.className = "columns";
  // A job that has expired, or is another user's, has no timeline. The element stays in the layout, which gives it its width.
  chart.style.visibility = "hidden";
  view.append(top, summary, failure, chart, element("div.columns", path, picked), lists);

  const [failed, reused] = ["failed", "reused"].map((state) => taskList(state, tasks, pick));
  const causes = Object.assign(element("div"), { hidden: true });
  lists.append(failed.place, reused.place, causes);

  let [id, version] = [null, 0];
  keepFresh(view, 1000, async () => {
    id ??= await ask("id", { job: decodeURIComponent(idOrName) });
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
    [failed, reused].forEach((list) => list.update());
    if (first.job.ended < first.job.tasks) {
      show(path, longestRunning(tasks, page.job, pick));
      showTask(picked, timeline, tasks[index] ?? tasks[0]);
      return false;
    }
    const ending = await ask("ending", { job: id });
    timeline.setPath(ending.critical_path.steps, tasks);
    const pickAt = ({ index }) => pick(tasks[index]);
    show(path, criticalPath(ending.critical_path, pickAt), slotUse(ending.slot_use, pickAt));
    const blamed = [...ending.failure_path, ...ending.failed_commands].map((index) => tasks[index]);
    failure.hidden = blamed.length === 0;
    show(failure, failurePath(blamed, pick));
    showTask(picked, timeline, tasks[index] ?? blamed.at(-1) ?? tasks[0]);
    const misses = await ask("misses", { job: id });
    causes.hidden = misses.tasks_run === 0;
    show(causes, whyTheyRan(misses, (cause) => pick(tasks[cause.example])));
    return true;
  });
}

function heading(job) {
  const about = element("span.faint", `${job.user} · ${submitted(job)} · `, element("span.mono", job.job));
  return element("div.title", job.name && element("h1", job.name), element("h1.mono", job.label), pill(job.state), about);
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

/** The tasks in one state. It shows a few, and ten times as many at each click. */
function taskList(state, tasks, pick) {
  const place = Object.assign(element(`div.${state}-tasks`), { hidden: true });
  const columns = state === "failed" ? { Task: call, Error: (task) => task.error ?? "" } : { Task: call };
  let shown = SHOWN_ROWS;
  const showMore = () => {
    shown *= 10;
    update();
  };
  function update() {
    const all = tasks.filter((task) => task.state === state);
    const rows = table(columns, all.slice(0, shown), { open: pick, key: (task) => task.index });
    place.hidden = all.length === 0;
    show(place, card(`Tasks ${state}: ${count(all.length)}`, rows, all.length > shown ? button("Show more", showMore) : null));
  }
  return { place, update };
}

function whyTheyRan({ tasks_run, costliest, unexplained }, pick) {
  const columns = {
    Because: (cause) => element("span.call", cause.detail),
    Tasks: (cause) => count(cause.tasks),
    Compute: (cause) => time(cause.compute_ms),
  };
  const rest = unexplained ? element("p.faint", `There was no time to look into the ${count(unexplained)} shortest.`) : null;
  const made = card(`Cached tasks that ran: ${count(tasks_run)}`, table(columns, costliest, { open: pick }), rest);
  made.classList.add("causes");
  return made;
}

function failurePath(path, pick) {
  const columns = { Task: call, Error: (task) => task.error ?? "" };
  const rows = table(columns, path.slice(-SHOWN_FAILURES), { open: pick });
  const made = card("Where it failed, from the root", notice("deepest", path, SHOWN_FAILURES), rows);
  made.classList.add("failure");
  return made;
}
