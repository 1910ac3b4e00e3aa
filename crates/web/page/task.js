// The card of the task that is picked: its attempts, its error and its log.

import { ask, card, element, pill, table, time } from "./common.js";
import { keepFresh, show } from "./refresh.js";

export const call = (task) => element("span.mono.call", task.label);

export function showTask(place, timeline, task) {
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
  const nextStep = task.on_client ? "It ran on the machine that started the job." : `kiln rerun ${task.task}`;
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
    element("pre.faint", [...task.objects.map(getCommand), nextStep].join("\n")),
  );
  made.firstChild.append(pill(task.state));
  return made;
}
