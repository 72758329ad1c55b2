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
 * @param {Document} page
 * @returns {string}
 */
function listSectionIds(page) {
  return Array.from(page.querySelectorAll("main > section"), (section) => section.id).join();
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

/**
 * Unchanged sections stay, and with them the focus and the selected text.
 * @returns {Promise<void>}
 */
async function refreshSections() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  // The page of a missing block has an error status too.
  if (!response.ok && !page.querySelector("main > #error")) throw new Error(`HTTP status ${response.status}`);
  if (listSectionIds(page) !== listSectionIds(document)) {
    getElement(document, "main").replaceWith(getElement(page, "main"));
  } else {
    for (const section of document.querySelectorAll("main > section")) {
      const replacement = getElement(page, `#${section.id}`);
      if (!section.isEqualNode(replacement)) section.replaceWith(replacement);
    }
  }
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
