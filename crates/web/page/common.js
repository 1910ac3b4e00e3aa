// Helpers for every view. Text only ever enters the page as a text node, so nothing that a guest
// wrote can be taken for markup.

/** An element. `kind` is a tag and its classes, such as "span.pill.failed". */
export function element(kind, ...children) {
  const [tag, ...classes] = kind.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes);
  made.append(...children.flat().filter((child) => child !== null && child !== undefined));
  return made;
}

export const pill = (state) => element(`span.pill.${state}`, state);

export const card = (title, ...children) =>
  element("section.card", element("div.title", element("h2", title)), ...children);

/** A row of large figures, from [caption, figure] pairs. */
export const tiles = (pairs) =>
  element("div.tiles", pairs.map(([caption, figure]) =>
    element("div.card", element("span.faint", caption), element("b", figure))));

/** `columns` maps each heading to the function that makes its cell. Rows that can move need a `key`, which names an item. */
export function table(columns, items, { open, key } = {}) {
  const row = (item) => {
    const cells = Object.values(columns).map((cell) => element("td", cell(item)));
    const made = Object.assign(element(open ? "tr.opens" : "tr", cells), { onclick: () => open?.(item), key: key?.(item) });
    if (open) made.tabIndex = 0;
    return made;
  };
  const headings = Object.keys(columns).map((heading) => element("th", heading));
  return element("table", element("thead", element("tr", headings)), element("tbody", items.map(row)));
}

addEventListener("keydown", (event) => {
  if (!event.target.matches("tr.opens") || !["Enter", " "].includes(event.key)) return;
  event.preventDefault();
  event.target.click();
});

export const button = (text, onclick) => Object.assign(element("button", text), { onclick });

function swatch(kind, colour) {
  const made = element(kind);
  made.style.background = colour.startsWith("#") ? colour : `var(--${colour})`;
  return made;
}

/** A stacked bar, from [colour, amount] pairs. */
export function bar(parts, whole) {
  return element("div.bar", parts.map(([colour, amount]) => {
    const part = swatch("span", colour);
    part.style.width = `${(100 * amount) / (whole || 1)}%`;
    return part;
  }));
}

/** From [colour, caption] pairs. */
export const legend = (pairs) =>
  element("div.legend", pairs.map(([colour, caption]) => element("span", swatch("i", colour), caption)));

export const count = (number) => number.toLocaleString("en");

export const sum = (items, part) => items.reduce((total, item) => total + part(item), 0);

export function time(ms) {
  const two = (number) => String(Math.floor(number) % 60).padStart(2, "0");
  if (ms < 10) return `${ms.toFixed(1)}ms`;
  if (ms < 1e3) return `${Math.floor(ms)}ms`;
  if (ms < 6e4) return `${(ms / 1e3).toFixed(1)}s`;
  if (ms < 36e5) return `${Math.floor(ms / 6e4)}m${two(ms / 1e3)}s`;
  return `${Math.floor(ms / 36e5)}h${two(ms / 6e4)}m`;
}

export function size(bytes) {
  const power = Math.min(5, Math.floor(Math.log10(bytes || 1) / 3));
  return `${(bytes / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

/** Moves a link's token from the address to the browser's storage, which other ports cannot read. */
export function keepToken() {
  const token = new URLSearchParams(location.search).get("token");
  if (token === null) return;
  localStorage.setItem(location.pathname, token);
  history.replaceState(null, "", location.pathname + location.hash);
}

/** A terminal's control sequences, such as colours, and its commands, such as links. */
const ESCAPES = /\x1b\[[0-?]*[ -/]*[@-~]|\x1b\][^\x07\x1b\n]*(\x07|\x1b\\)/g;

/** Asks the server. Text in the answer loses its escape codes. */
export async function ask(what, query = {}) {
  const headers = { authorization: `Bearer ${localStorage.getItem(location.pathname)}` };
  const response = await fetch(`api/${what}?${new URLSearchParams(query)}`, { headers }).catch(() => {
    throw new Error("The page is no longer served. Run `kiln web` for a new link.");
  });
  const text = await response.text();
  if (!response.ok) throw new Error(text);
  const plain = (_, value) => (typeof value === "string" ? value.replace(ESCAPES, "") : value);
  return JSON.parse(text, text.includes("\\u001b") ? plain : undefined);
}

export function showTrouble(error) {
  document.querySelector("#trouble").textContent = error?.message ?? "";
}
