// Keeps a view up to date, without disturbing whoever is reading it.

import { showTrouble } from "./common.js";

/** Figures are marked as old if their refresh takes longer than this. */
const PATIENCE_MS = 3000;

/** Calls `update` until it returns true or `view` is closed. A hidden tab asks for nothing. */
export async function keepFresh(view, everyMs, update) {
  let freshAt = null;
  const markOld = () => {
    if (freshAt) view.dataset.old = `Not up to date: this is from ${freshAt.toLocaleTimeString()}.`;
  };
  while (view.isConnected) {
    const timer = setTimeout(markOld, PATIENCE_MS);
    try {
      const isFinal = await update();
      freshAt = new Date();
      delete view.dataset.old;
      showTrouble(null);
      view.dispatchEvent(new Event("refreshed"));
      if (isFinal === true) return;
    } catch (error) {
      markOld();
      if (view.isConnected) showTrouble(error);
    } finally {
      clearTimeout(timer);
    }
    await new Promise((resolve) => setTimeout(resolve, everyMs));
    await new Promise(requestAnimationFrame);
  }
}

/** The row on which a button or a finger is down. If it moved, the click would be lost or go to another. */
let pressed = null;
/** What places are to show once that row is let go. */
const postponed = new Map();

function letGo() {
  pressed = null;
  // The click comes first.
  setTimeout(() => [...postponed].forEach(([place, children]) => show(place, ...children)));
}

/** The row that was pressed last. A finger's click comes a while after it lifts, when another row may be there. */
let tapped = null;

function keepTap(event) {
  if (event.pointerType !== "touch" || !tapped || tapped.contains(event.target)) return;
  event.preventDefault();
  event.stopPropagation();
  tapped.click();
}

addEventListener("click", keepTap, { capture: true });
addEventListener("pointerdown", (event) => (pressed = tapped = event.target.closest("tr.opens")));
for (const end of ["pointerup", "pointercancel", "contextmenu", "blur"]) addEventListener(end, letGo);

/**
 * Makes `place` show `children`. It keeps the nodes that it can, and with them any selection, scrolling
 * or half-made click. Nodes are matched by their `key`, and in order where they have none. Of their
 * handlers it carries over only `onclick`.
 */
export function show(place, ...children) {
  if (place.contains(pressed)) return void postponed.set(place, children);
  postponed.delete(place);
  const olds = [...place.childNodes];
  const nodes = children.map((fresh) => {
    const at = olds.findIndex((old) => old.key === fresh.key);
    return at < 0 ? fresh : patch(olds.splice(at, 1)[0], fresh);
  });
  for (const surplus of olds) surplus.remove();
  arrange(place, nodes);
}

/** Puts `nodes` in order. Moving a node ends a selection in it, so the others move round such a one. */
function arrange(place, nodes) {
  let next = place.firstChild;
  for (const node of nodes) {
    if (node !== next && node.parentNode === place && getSelection().containsNode(node, true)) {
      while (next !== node) {
        next = next.nextSibling;
        next.previousSibling.remove();
      }
    }
    if (node === next) next = node.nextSibling;
    else place.insertBefore(node, next);
  }
}

/** Gives the node that has the place of `old` afterwards. */
function patch(old, fresh) {
  const canKeep = old instanceof Text ? fresh.data?.startsWith(old.data) : old.nodeName === fresh.nodeName;
  if (!canKeep) {
    old.replaceWith(fresh);
    return fresh;
  }
  if (old instanceof Text) {
    old.appendData(fresh.data.slice(old.length));
    return old;
  }
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    // The page's security policy forbids setting a style as an attribute.
    if (name === "style") old.style.cssText = fresh.style.cssText;
    else if (fresh.hasAttribute(name)) old.setAttribute(name, fresh.getAttribute(name));
    else old.removeAttribute(name);
  }
  old.onclick = fresh.onclick;
  show(old, ...fresh.childNodes);
  return old;
}
