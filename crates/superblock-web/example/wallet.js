// Follows the chain and sends payments. Serve this directory with `network.toml`, and with the package in `superblock/`.
// Every result becomes a text node, because it can hold text from the network.

import { WalletClient } from "./superblock/index.js";

const NETWORK_FAILURES = { no_network: "this device is offline", no_entry: "no entry can be reached" };
const SILENCE_TIMEOUT_MS = 1000;

const form = /** @type {HTMLFormElement} */ (document.getElementById("payment"));
const input = /** @type {HTMLInputElement} */ (document.getElementById("transaction"));

let lastStatus = "";
/** @type {ReturnType<typeof setTimeout> | undefined} */
let silenceTimer;

/** @param {string} id @param {unknown} value */
function showText(id, value) {
  document.getElementById(id)?.replaceChildren(String(value));
}

/** @param {string} status @param {import("./superblock/index.js").BlockId | null | undefined} tip */
function showTip(status, tip) {
  clearTimeout(silenceTimer);
  lastStatus = status;
  showText("status", status);
  showText("height", tip?.height.toLocaleString("en") ?? "");
  showText("hash", tip?.hash ?? "");
}

/** @param {import("./superblock/index.js").Progress} progress */
function showProgress({ phase, answeredPeerCount, receivedByteCount, expectedWaitMs }) {
  const wait = expectedWaitMs === null ? "" : `, queued for ${Math.ceil(expectedWaitMs / 1000)} s`;
  showText("progress", `${phase}: ${answeredPeerCount} peers, ${receivedByteCount} bytes${wait}`);
  // An unanswered sync reports its refusal only much later.
  clearTimeout(silenceTimer);
  if (answeredPeerCount > 0) {
    showText("status", lastStatus);
  } else if (lastStatus === "Verified") {
    silenceTimer = setTimeout(showText, SILENCE_TIMEOUT_MS, "status", "Waiting for an entry, so this tip may be old");
  }
}

/** @param {WalletClient} client */
async function showSends(client) {
  const rows = (await client.listSends()).map(({ id, status, confirmationCount, isStable }) => {
    const row = document.createElement("tr");
    // A stable send's count is no longer updated.
    for (const value of [id, status, `${confirmationCount ?? 0}${isStable ? " or more" : ""}`]) {
      row.insertCell().textContent = String(value);
    }
    return row;
  });
  document.getElementById("sends")?.replaceChildren(...rows);
}

/** @param {WalletClient} client */
async function sendPayment(client) {
  showText("error", "");
  const text = input.value;
  const { saveError } = await client.send(new TextEncoder().encode(text));
  if (saveError) {
    throw new Error(`not stored, so send it again: ${saveError}`);
  }
  // The user may have typed the next transaction meanwhile.
  if (input.value === text) {
    form.reset();
  }
  await showSends(client);
}

async function runWallet() {
  const response = await fetch("network.toml");
  if (!response.ok) {
    throw new Error(`cannot load network.toml: status ${response.status}`);
  }
  const client = await WalletClient.open(await response.text(), { onProgress: showProgress });
  addEventListener("online", () => client.notifyNetworkChange());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    sendPayment(client).catch((error) => showText("error", error));
  });
  form.querySelector("button")?.removeAttribute("disabled");

  // Both calls fail while the state is corrupt. The first sync replaces it.
  const stored = await client.getStoredTip().catch(() => null);
  showTip(stored ? "Stored tip, not verified again yet" : "Syncing", stored?.tip);
  await showSends(client).catch(() => {});

  for await (const update of client.follow({ intervalMs: 1000 })) {
    const cause = update.networkFailure === null ? update.message : NETWORK_FAILURES[update.networkFailure];
    showTip(update.status === "verified" ? "Verified" : `Cannot decide: ${cause}`, update.tip);
    const agreedCount = update.peers.filter((peer) => peer.outcome === "agreed").length;
    showText(
      "peers",
      `${agreedCount} of ${update.askedPeerCount} agree, ${update.excludedPeers.length} excluded by the monitors`,
    );
    showText("progress", `done: ${update.byteCount} bytes in ${Math.round(update.elapsedMs)} ms`);
    await showSends(client).catch((error) => showText("error", error));
  }
}

runWallet().catch((error) => {
  showText("status", "Stopped");
  showText("error", error);
});
