// Shows the view that the address names.

import { ask, element, keepToken } from "./common.js";
import { showJob } from "./job.js";
import { showAudit, showJobs, showNodes, showPins, showStorage } from "./lists.js";

const VIEWS = new Map(Object.entries({
  jobs: showJobs, job: showJob, nodes: showNodes, storage: showStorage, pins: showPins, audit: showAudit,
}));

function route() {
  const [path, query] = location.hash.split("?");
  const [, asked, id, index] = path.split("/");
  const name = VIEWS.has(asked) ? asked : "jobs";
  for (const link of document.querySelectorAll("nav a")) {
    link.classList.toggle("current", link.hash.startsWith(`#/${name}`));
  }
  const view = element("div");
  document.querySelector("main").replaceChildren(view);
  VIEWS.get(name)(view, { id, index, query: new URLSearchParams(query) });
  view.addEventListener("refreshed", () => history.state && scrollTo(0, history.state.scrollY), { once: true });
}

// A view is empty until its first answer, so the browser cannot return to the reader's place by itself.
history.scrollRestoration = "manual";
addEventListener("click", () => history.replaceState({ scrollY }, ""), { capture: true });
addEventListener("hashchange", route);
keepToken();
route();

/** Without a quorum every view waits for a leader, so the reason is shown above them all. */
async function watchQuorum() {
  const advice = await ask("outage").catch(() => []);
  document.querySelector("#outage").replaceChildren(...advice.map((text) => element("p", text)));
  setTimeout(() => requestAnimationFrame(watchQuorum), 5000);
}

watchQuorum();
