// Times first and repeated syncs in Chromium at a round trip of 100 ms. `scripts/check-package HISTORY` runs it.

import { once } from "node:events";
import { type Socket, connect, createServer } from "node:net";
import { startChromium } from "./chromium.js";
import { formatEntry, startDevnet } from "./network.js";

const ROUND_TRIP_MS = 100;
const RUN_COUNT = 10;

/** Copies `source` to `target` half a round trip later, as if `source` could send only from the time `startMs`. */
function copyWithDelay(source: Socket, target: Socket, startMs: number): void {
  let queue = Promise.resolve();
  source.on("data", (bytes) => {
    const dueMs = Math.max(performance.now(), startMs) + ROUND_TRIP_MS / 2;
    const due = new Promise((resolve) => setTimeout(resolve, dueMs - performance.now()));
    queue = queue.then(() => due).then(() => void target.write(bytes));
  });
  source.on("error", () => {}).on("close", () => queue.then(() => target.destroy()));
}

const devnet = await startDevnet([
  `--history-directory=${process.argv[2]}`,
  "--fork-depth=50000",
  "--mining-interval=60s",
]);
const entryNode = devnet.listNodes("entry")[0]!;
const link = createServer({ noDelay: true }, (socket) => {
  const upstream = connect(Number(entryNode.public_http?.split(":").at(-1)), "127.0.0.1").setNoDelay();
  // The TCP handshake takes a round trip.
  copyWithDelay(socket, upstream, performance.now() + ROUND_TRIP_MS);
  copyWithDelay(upstream, socket, 0);
});
await once(link.listen(0, "127.0.0.1"), "listening");
const networkText = devnet.replaceEntries(formatEntry(entryNode, link));

const browser = await startChromium();
for (let index = 0; index < RUN_COUNT; index++) {
  const profile = await browser.createProfile();
  for (const kind of ["first", "repeated"]) {
    const page = await profile.openBlankPage(networkText);
    const { result, totalMs } = await page.evaluate(async () => {
      const startMs = performance.now();
      return { result: await client.sync(), totalMs: Math.round(performance.now() - startMs) };
    });
    const { tip, roundTripCount, byteCount, headerCount, excludedPeers } = await devnet.expectHonestTip(result);
    console.log(
      JSON.stringify({
        kind,
        totalMs,
        height: tip.height,
        roundTripCount,
        byteCount,
        headerCount,
        excludedCount: excludedPeers.length,
      }),
    );
  }
  await profile.context.close();
}
link.close();
await Promise.all([browser.stop(), devnet.stop()]);
