// Keeps a live page current by changing only what differs, so that focus, selection, scrolling and
// a click in progress all survive. The server renders everything; this adds no content of its own.
"use strict";

const POLL_MS = 1000;
// Longer than the server waits for the hub.
const PATIENCE_MS = 3000;

let isPressed = false;
addEventListener("pointerdown", () => (isPressed = true), true);
for (const event of ["pointerup", "pointercancel", "blur"]) {
  addEventListener(event, () => (isPressed = false));
}

// A link never comes to lead elsewhere, and a row never to stand for something else.
function identity(node) {
  const key = node.getAttribute?.("data-key") ?? node.getAttribute?.("href") ?? "";
  return `${node.nodeName} ${key}`;
}

function update(shown, fresh) {
  if (shown.isEqualNode(fresh)) return;
  if (shown.nodeType !== Node.ELEMENT_NODE) {
    shown.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of shown.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }

  const spare = Map.groupBy([...shown.childNodes], identity);
  const children = [...fresh.childNodes].map((child) => {
    const kept = spare.get(identity(child))?.shift();
    if (kept) update(kept, child);
    return kept ?? child;
  });
  [...spare.values()].flat().forEach((gone) => gone.remove());
  children.forEach((child, place) => {
    const there = shown.childNodes[place] ?? null;
    if (there !== child) shown.insertBefore(child, there);
  });
}

async function poll() {
  try {
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const response = await fetch(location.href, { signal, headers: { "rushes-poll": "1" } });
    const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
    if (!isPressed) {
      const focused = document.activeElement;
      update(document.body, fresh.body);
      document.title = fresh.title;
      // Moving an element takes its focus.
      if (focused !== document.activeElement) focused.focus({ preventScroll: true });
    }
  } catch {
    document.body.classList.add("stale");
  }
  schedule();
}

function schedule() {
  if (document.body.classList.contains("live")) setTimeout(poll, POLL_MS);
}

schedule();
