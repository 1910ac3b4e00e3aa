// The views of all jobs, of the nodes, of storage, of pins and of the audit log.

import { ask, bar, button, card, count, element, legend, pill, showTrouble, size, sum, table, tiles, time } from "./common.js";
import { keepFresh, show } from "./refresh.js";

/** How much of a job has ended, and how. */
export function progress(job) {
  const ran = job.ended - job.reused - job.failed - job.cancelled;
  const parts = { succeeded: ran, reused: job.reused, failed: job.failed, cancelled: job.cancelled, running: job.running };
  return bar(Object.entries(parts), job.tasks);
}

const date = (unixMs) => new Date(unixMs).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });

export const submitted = (job) => date(job.submitted_unix_ms);

const FIRST_JOBS = 100;

/** The fields of a search, each of which calls `change` with its name and its new value. */
function searchFields(query, change) {
  const hints = { name: "Name", tag: "Tag", user: "User" };
  const fields = Object.entries(hints).map(([name, hint]) =>
    Object.assign(element("input"), { name, type: "search", placeholder: hint, ariaLabel: hint, value: query.get(name) }));
  const state = Object.assign(element("select", new Option("Any state", "")), { name: "state", ariaLabel: "State" });
  const made = element("search.title", fields, state);
  made.oninput = ({ target }) => change(target.name, target.value);
  made.offer = (states) => {
    if (state.length === 1) state.append(...states.map((word) => new Option(word, word, false, word === query.get("state"))));
  };
  return made;
}

export function showJobs(view, { query }) {
  const address = (job) => `#/job/${job.job}`;
  const columns = {
    Call: (job) => Object.assign(element("a.mono", job.label), { href: address(job) }),
    Name: (job) => element("span", job.name ?? "", " ", element("span.faint", job.tags.join(" "))),
    State: (job) => pill(job.state),
    Progress: progress,
    Tasks: (job) => count(job.tasks),
    Reused: (job) => count(job.reused),
    Time: (job) => time(job.elapsed_ms),
    User: (job) => job.user,
    Submitted: submitted,
    Job: (job) => element("span.mono.faint", job.job.slice(0, 8)),
  };
  const [fields, found] = [searchFields(query, change), element("div.found")];
  view.append(fields, found);

  /** The address keeps the search, for going back and for sending. */
  function change(name, value) {
    if (value) query.set(name, value);
    else query.delete(name);
    history.replaceState(history.state, "", `#/jobs?${query}`);
    update().then(() => showTrouble(null), showTrouble);
  }

  async function update() {
    const [asked, wanted] = [`${query}`, Number(query.get("count")) || FIRST_JOBS];
    const { jobs, live, running, queued, is_cut, states } = await ask("jobs", { ...Object.fromEntries(query), count: wanted });
    if (asked !== `${query}`) return;
    const more = jobs.length < wanted ? " `kiln jobs -n` shows more." : button("Show more", () => change("count", 2 * wanted));
    fields.offer(states);
    show(found,
      tiles([
        ["Live jobs", count(live)],
        ["Their tasks running", count(running)],
        ["Their tasks queued", count(queued)],
      ]),
      card(
        "Live jobs, then the latest",
        jobs.length ? table(columns, jobs, { open: (job) => (location.hash = address(job)), key: address }) : null,
        is_cut ? element("p.faint", `This list stops at ${count(jobs.length)}. `, more) : null,
        is_cut || jobs.length ? null : element("p.faint", asked ? "No job matches." : "There are none yet. `kiln run` starts one."),
      ),
    );
  }

  keepFresh(view, 2000, update);
}

export function showNodes(view) {
  const columns = {
    Node: (node) => node.name,
    State: (node) => pill(!node.up ? (node.transient ? "gone" : "down") : node.draining ? "draining" : node.quarantined ? "quarantined" : node.leader ? "leader" : node.transient ? "transient" : "up"),
    Load: (node) => bar([["running", Math.min(node.running, node.slots)]], node.slots),
    Attempts: (node) => count(node.running),
    Slots: (node) => count(node.slots),
    Memory: (node) => size(node.memory_bytes),
    Labels: (node) => node.labels.join(", "),
    Machine: (node) => node.machine,
    Address: (node) => element("span.mono.faint", node.address),
  };
  const shardColumns = {
    Shard: (shard) => shard.shard,
    Leader: (shard) => shard.leader ?? pill("none"),
    Replicas: (shard) => element("span.replicas", shard.replicas.map((replica) =>
      element("span", replica.node ?? replica.address, " ", pill(replica.role)))),
    "Tasks queued": (shard) => (shard.waiting === undefined ? "unknown" : count(shard.waiting)),
  };
  const totals = (nodes, shards) => {
    const up = nodes.filter((node) => node.up);
    return tiles([
      ["Nodes up", `${count(up.length)} of ${count(nodes.length)}`],
      ["Slots", count(sum(up, (node) => node.slots))],
      ["Live attempts", count(sum(up, (node) => node.running))],
      ["Tasks queued", count(sum(shards, (shard) => shard.waiting))],
    ]);
  };
  keepFresh(view, 5000, async () => {
    // Only a leader can list the nodes, so `nodes` is missing while no shard has one.
    const { health, problems, nodes, shards } = await ask("status");
    show(view, ...[
      nodes && totals(nodes, shards),
      element("section.card.health",
        element("div.title", element("h2", "Health"), pill(health)),
        problems.map((problem) => element("p", problem))),
      card("Shards", table(shardColumns, shards)),
      nodes && card("Nodes", table(columns, nodes, { key: (node) => node.name })),
    ].filter(Boolean));
  });
}

export function showStorage(view) {
  const columns = {
    Node: (node) => node.name,
    Use: (node) => bar([["compute", node.durable_bytes], ["queueing", node.cache_bytes]], node.budget_bytes),
    Copies: (node) => size(node.durable_bytes),
    Cache: (node) => size(node.cache_bytes),
    Budget: (node) => size(node.budget_bytes),
    Packs: (node) => count(node.packs),
    Damaged: (node) => count(node.damaged_packs),
    Sent: (node) => size(node.sent_bytes),
    Fetched: (node) => size(node.fetched_bytes),
  };
  keepFresh(view, 15000, async () => {
    const { nodes, short_packs } = await ask("storage");
    show(view,
      tiles([
        ["Copies", size(sum(nodes, (node) => node.durable_bytes))],
        ["Caches", size(sum(nodes, (node) => node.cache_bytes))],
        ["Budget", size(sum(nodes, (node) => node.budget_bytes))],
        ["Packs short of copies", count(short_packs)],
      ]),
      card("Stores", legend([["compute", "copies"], ["queueing", "cache"]]), table(columns, nodes, { key: (node) => node.name })),
    );
  });
}

export function showPins(view) {
  const columns = {
    What: (pin) => Object.assign(element("span", pin.label || "(no label)"), { title: pin.label }),
    Size: (pin) => size(pin.bytes),
    By: (pin) => pin.by,
    When: (pin) => date(pin.pinned_unix_ms),
    Kept: (pin) => (pin.left_ms === null ? "until unpinned" : `for ${time(pin.left_ms)}`),
    Handle: (pin) => element("span.mono.faint.whole", pin.handle),
  };
  keepFresh(view, 30000, async () => {
    const { pins, total } = await ask("pins");
    const title = pins.length < total ? `The latest ${count(pins.length)} of ${count(total)} pins` : "Pins, newest first";
    show(view, card(title, pins.length
      ? table(columns, pins, { key: (pin) => `${pin.by} ${pin.handle}` })
      : element("p.faint", "There are none. `kiln put` pins what it stores for a day.")));
  });
}

export function showAudit(view) {
  const columns = {
    Time: (record) => date(record.unix_ms),
    By: (record) => record.actor,
    Action: (record) => record.action.replaceAll("_", " "),
    To: (record) => record.target,
    Detail: (record) => element("span.mono", record.detail),
  };
  keepFresh(view, 5000, async () => {
    const { records, dropped } = await ask("audit");
    show(view, card(
      "Who did what to credentials, quotas, nodes and other users' jobs",
      records.length ? table(columns, records, { key: JSON.stringify }) : element("p.faint", "Nothing has been recorded yet."),
      element("p.faint", "`kiln audit` looks further back.", dropped ? ` ${count(dropped)} older records have been dropped.` : ""),
    ));
  });
}
