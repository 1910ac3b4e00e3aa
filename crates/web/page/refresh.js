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

/**
 * Makes `place` show `children`. It keeps the nodes that it can, and with them any selection, scrolling
 * or half-made click. Of their handlers it carries over only `onclick`.
 */
export function show(place, ...children) {
  const olds = [...place.childNodes];
  for (const surplus of olds.splice(children.length)) surplus.remove();
  children.forEach((fresh, at) => (olds[at] ? patch(olds[at], fresh) : place.append(fresh)));
}

function patch(old, fresh) {
  if (old.nodeName !== fresh.nodeName) return old.replaceWith(fresh);
  if (old instanceof Text) {
    return fresh.data.startsWith(old.data) ? old.appendData(fresh.data.slice(old.length)) : old.replaceWith(fresh);
  }
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    // The page's security policy forbids setting a style as an attribute.
    if (name === "style") old.style.cssText = fresh.style.cssText;
    else if (fresh.hasAttribute(name)) old.setAttribute(name, fresh.getAttribute(name));
    else old.removeAttribute(name);
  }
  old.onclick = fresh.onclick;
  show(old, ...fresh.childNodes);
}
