// Shows the view that the address names.

import { element } from "./common.js";
import { showJob } from "./job.js";
import { showJobs, showNodes, showStorage } from "./lists.js";

const VIEWS = new Map([["jobs", showJobs], ["job", showJob], ["nodes", showNodes], ["storage", showStorage]]);

function route() {
  const [, asked, id] = location.hash.split("/");
  const name = VIEWS.has(asked) ? asked : "jobs";
  for (const link of document.querySelectorAll("nav a")) {
    link.classList.toggle("current", link.hash.startsWith(`#/${name}`));
  }
  const view = element("div");
  document.querySelector("main").replaceChildren(view);
  VIEWS.get(name)(view, id);
}

addEventListener("hashchange", route);
route();
