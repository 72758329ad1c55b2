// Refreshes a page in place, and reports a node that does not answer.
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;

/**
 * @param {Document} page
 * @param {string} selector
 * @returns {HTMLElement}
 */
function getElement(page, selector) {
  const element = page.querySelector(selector);
  if (!(element instanceof HTMLElement)) throw new Error(`the reply lacks ${selector}`);
  return element;
}

/**
 * @param {Node} node
 * @returns {string} A value that is equal for two nodes that can stand for each other.
 */
function getKey(node) {
  // A selected hash must not turn into another one.
  if (node.nodeName === "CODE") return `CODE ${node.textContent}`;
  return node instanceof Element ? `${node.nodeName} ${node.id} ${node.getAttribute("data-key")}` : node.nodeName;
}

/**
 * Gives `node` the contents of `source`, and keeps each descendant that `source` has too.
 * @param {Node} node
 * @param {Node} source
 * @returns {void}
 */
function updateNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (!(node instanceof Element && source instanceof Element)) {
    node.nodeValue = source.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of Array.from(source.attributes)) node.setAttribute(name, value);
  const unusedChildren = Array.from(node.childNodes);
  const children = Array.from(source.childNodes, (sourceChild) => {
    const index = unusedChildren.findIndex((child) => getKey(child) === getKey(sourceChild));
    const child = index < 0 ? sourceChild : unusedChildren.splice(index, 1)[0];
    updateNode(child, sourceChild);
    return child;
  });
  for (const child of unusedChildren) child.remove();
  children.forEach((child, index) => {
    if (node.childNodes[index] !== child) node.insertBefore(child, node.childNodes[index] ?? null);
  });
}

/**
 * Calls `update`. A node that moves, or whose text changes, loses the focus and the selection, so this restores them.
 * @param {HTMLElement} root
 * @param {() => void} update
 * @returns {void}
 */
function keepSelection(root, update) {
  const { activeElement } = document;
  const selection = getSelection();
  const { anchorNode, anchorOffset = 0, focusNode, focusOffset = 0 } = selection ?? {};
  update();
  if (activeElement instanceof HTMLElement && activeElement !== document.activeElement) activeElement.focus({ preventScroll: true });
  if (anchorNode && focusNode && root.contains(anchorNode) && root.contains(focusNode)) {
    /** @type {(node: Node, offset: number) => number} */
    const clampOffset = (node, offset) => Math.min(offset, node.nodeValue?.length ?? node.childNodes.length);
    selection?.setBaseAndExtent(anchorNode, clampOffset(anchorNode, anchorOffset), focusNode, clampOffset(focusNode, focusOffset));
  }
}

let responseTime = new Date();

/**
 * @param {string | null} cause Why the shown values are outdated, or null if they are current.
 * @returns {void}
 */
function showOutage(cause) {
  document.body.className = cause === null ? "current" : "outdated";
  getElement(document, "#outage").hidden = cause === null;
  if (cause === null) return;
  document.title = `No response · ${getElement(document, "h1").textContent}`;
  getElement(document, "#outage p").textContent =
    `${cause}. The values below are from ${responseTime.toLocaleString()}. This page keeps retrying.`;
}

/** @returns {Promise<void>} */
async function refreshSections() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  // The page of a missing block has an error status too.
  if (!response.ok && !page.querySelector("main > #error")) throw new Error(`HTTP status ${response.status}`);
  const main = getElement(document, "main");
  keepSelection(main, () => updateNode(main, getElement(page, "main")));
  document.title = page.title;
  responseTime = new Date();
}

/** @returns {Promise<void>} */
async function runRefreshLoop() {
  showOutage(null);
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
    try {
      await refreshSections();
      showOutage(null);
    } catch (error) {
      const isTimeout = error instanceof DOMException && error.name === "TimeoutError";
      const cause = error instanceof Error ? error.message : String(error);
      showOutage(isTimeout ? `The node did not answer in ${REQUEST_TIMEOUT_MS / 1000} s` : `The request failed: ${cause}`);
    }
  }
}

// Browsers delay the timers of a hidden or suspended page, so its values can be old when it reappears.
document.addEventListener("visibilitychange", () => {
  if (Date.now() - responseTime.getTime() > REFRESH_INTERVAL_MS + REQUEST_TIMEOUT_MS) {
    document.body.classList.replace("current", "outdated");
  }
});

void runRefreshLoop();
