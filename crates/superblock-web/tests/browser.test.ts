import assert from "node:assert/strict";
import { type TestContext, after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { startChromium } from "./chromium.js";
import { BROKEN_ENTRIES, HOSTILE_COUNT, MARKUP, forwardSocket, startDevnet, startEntry, waitUntil } from "./network.js";

const [devnet, browser] = await Promise.all([startDevnet(), startChromium()]);
const entryNode = devnet.listNodes("entry")[0]!;
after(() => Promise.all([devnet.stop(), browser.stop()]));

async function createProfile(context: TestContext) {
  const profile = await browser.createProfile();
  context.after(() => profile.context.close());
  return profile;
}

/** Returns an honest entry whose replies wait while `isHolding` is set. With `holdsOnlyNewSockets`, a running call can finish. */
async function startHoldingEntry(context: TestContext, holdsOnlyNewSockets = false) {
  const state = { isHolding: true, heldCount: 0 };
  const entry = await startEntry(entryNode, (socket) => {
    const isExempt = holdsOnlyNewSockets && !state.isHolding;
    return forwardSocket(socket, entryNode, async (bytes) => {
      state.heldCount += Number(state.isHolding);
      await waitUntil("the test releases the reply", () => isExempt || !state.isHolding, 240_000);
      return bytes;
    });
  });
  context.after(() => {
    state.isHolding = false;
    entry.stop();
  });
  return { state, networkText: devnet.replaceEntries(entry.address) };
}

function waitForText(page: Page, selector: string, pattern: RegExp): Promise<void> {
  return page.locator(selector).filter({ hasText: pattern }).waitFor();
}

function sendText(page: Page, text: string) {
  return page.evaluate((value) => client.send(new TextEncoder().encode(value), { isFirstAttempt: true }), text);
}

function countStarts(page: Page): Promise<number> {
  return page.evaluate(() => progress.filter((event) => event.phase === "connecting").length);
}

test("the example shows progress, rejects the fork, confirms a payment and resumes after a reload", async (context) => {
  const { state, networkText } = await startHoldingEntry(context);
  const page = await (await createProfile(context)).openExample(networkText);
  await waitForText(page, "#progress", /^connecting: 0 peers/);
  assert.equal(await page.textContent("#hash"), "");
  state.isHolding = false;
  await waitForText(page, "#status", /^Verified$/);
  await waitForText(page, "#peers", new RegExp(`${HOSTILE_COUNT} excluded`));
  assert.ok(Number((await page.textContent("#height"))?.replaceAll(",", "")) >= 20_000);

  await page.getByLabel("Transaction").fill("pay 5 to Alice");
  await page.getByRole("button", { name: "Send" }).click();
  await waitForText(page, "#sends", /confirmed/);
  if (process.env["SCREENSHOT_PATH"]) {
    await page.screenshot({ path: process.env["SCREENSHOT_PATH"] });
  }

  const id = await page.textContent("#sends td");
  state.isHolding = true;
  await page.reload();
  await waitForText(page, "#status", /^Stored tip/);
  await waitForText(page, "#sends", new RegExp(`${id}confirmed`));
  assert.match((await page.textContent("#hash")) ?? "", /^[0-9a-f]{64}$/);
  state.isHolding = false;
  await waitForText(page, "#status", /^Verified$/);
  assert.equal(await page.textContent("#error"), "");
});

test("the example keeps later input, fits a phone, and shows neither a frozen count nor a stale status", async (context) => {
  const { state, networkText } = await startHoldingEntry(context, true);
  state.isHolding = false;
  const page = await (await createProfile(context)).openExample(networkText);
  page.setDefaultTimeout(120_000);
  await page.setViewportSize({ width: 320, height: 640 });
  await waitForText(page, "#status", /^Verified$/);
  state.isHolding = true;
  await page.getByLabel("Transaction").fill("pay 6 to Bob");
  await page.getByRole("button", { name: "Send" }).click();
  await page.getByLabel("Transaction").fill("pay 7");
  await waitForText(page, "#status", /^Waiting for an entry/);
  await waitForText(page, "#status", /^Cannot decide: no entry can be reached$/);
  state.isHolding = false;
  await waitForText(page, "#status", /^Verified$/);
  await waitForText(page, "#sends", /or more/);
  assert.equal(await page.getByLabel("Transaction").inputValue(), "pay 7");
  assert.ok((await page.locator("#sends td").first().boundingBox())!.width > 200);
  if (process.env["SCREENSHOT_PATH"]) {
    await page.screenshot({ path: process.env["SCREENSHOT_PATH"], fullPage: true });
  }
});

test("a new page syncs from the stored tip", async (context) => {
  const profile = await createProfile(context);
  const syncInNewPage = async () => {
    const page = await profile.openBlankPage(devnet.networkText);
    return devnet.expectHonestTip(await page.evaluate(() => client.sync()));
  };
  const [first, second] = [await syncInNewPage(), await syncInNewPage()];
  assert.deepEqual([first.previousTip, second.previousTip], [null, first.tip]);
  assert.ok(second.headerCount < first.headerCount, `${second.headerCount} headers after ${first.headerCount}`);
});

test("two tabs lose no send, and see each other's tips and withdrawals", async (context) => {
  const profile = await createProfile(context);
  const pages = [
    await profile.openBlankPage(devnet.networkText),
    await profile.openBlankPage(devnet.networkText),
  ] as const;
  const sends = pages.flatMap((page, tab) =>
    [0, 1, 2, 3, 4].map((index) => sendText(page, `tab ${tab} pays ${index}`)),
  );
  const syncs = pages.map((page) => page.evaluate(() => client.sync()).then(devnet.expectHonestTip));
  const [results, tips] = await Promise.all([Promise.all(sends), Promise.all(syncs)]);
  assert.deepEqual(
    [...results, ...tips].filter((result) => result.saveError ?? result.stateRecovery),
    [],
  );
  for (const page of pages) {
    const stored = await page.evaluate(() => client.listSends());
    assert.deepEqual(stored.map((send) => send.id).sort(), results.map((result) => result.id).sort());
    const storedTip = await page.evaluate(() => client.getStoredTip());
    assert.equal(storedTip?.tip.height, Math.max(...tips.map(({ tip }) => tip.height)));
  }

  await pages[0].evaluate((id) => client.withdrawSend(id), results[0]!.id);
  const repeat = await pages[1].evaluate(() => client.send(new TextEncoder().encode("tab 0 pays 0")));
  assert.deepEqual([repeat.isWithdrawn, repeat.askedPeerCount], [true, 0]);
  await pages[1].evaluate(() => client.resumeSend(new TextEncoder().encode("tab 0 pays 0")));
  assert.equal((await pages[0].evaluate(() => client.listSends())).length, results.length);
});

test("concurrent swaps of two tabs in IndexedDB are atomic", async (context) => {
  const profile = await createProfile(context);
  const pages = await Promise.all([0, 1].map(() => profile.openBlankPage(devnet.networkText)));
  const incrementLength = async () => {
    const storage = new library.IndexedDbStorage("counter");
    for (let storedCount = 0; storedCount < 25;) {
      const bytes = await storage.load();
      storedCount += Number(await storage.compareAndSwap(bytes, new Uint8Array((bytes?.length ?? 0) + 1)));
    }
    return (await storage.load())?.length ?? 0;
  };
  const lengths = await Promise.all([...pages, ...pages].map((page) => page.evaluate(incrementLength)));
  assert.equal(Math.max(...lengths), 100);
});

test("an incompressible state of 2 MiB is loaded and swapped", async (context) => {
  const page = await (await createProfile(context)).openBlankPage(devnet.networkText);
  const results = await page.evaluate(async () => {
    const [storage, outcomes] = [new library.IndexedDbStorage("large"), [] as boolean[]];
    for (let index = 0; index < 10; index++) {
      const bytes = Uint8Array.from({ length: 2 << 20 }, () => Math.random() * 256);
      const isStored = await storage.compareAndSwap(await storage.load(), bytes);
      const loaded = await storage.load();
      outcomes.push(isStored && bytes.every((byte, offset) => byte === loaded?.[offset]));
    }
    return outcomes;
  });
  assert.deepEqual(results, Array(10).fill(true), "W120");
});

test("a tab that stops during a swap blocks no other, and overwrites no later swap", async (context) => {
  const profile = await createProfile(context);
  const [stopped, active] = [
    await profile.openBlankPage(devnet.networkText),
    await profile.openBlankPage(devnet.networkText),
  ];
  const session = await profile.context.newCDPSession(stopped);
  await session.send("Debugger.enable");
  const incrementLength = async (swapCount: number) => {
    const storage = new library.IndexedDbStorage("stopped");
    for (let index = 0; index < swapCount; index++) {
      const bytes = await storage.load();
      await storage.compareAndSwap(bytes, new Uint8Array((bytes?.length ?? 0) + 1));
    }
    return (await storage.load())?.length;
  };
  let expectedLength = await active.evaluate(incrementLength, 1);
  // The tab stops before its write starts, or when the write's first request has succeeded.
  for (const isBeforeWrite of [true, false]) {
    const pause = new Promise((resolve) => session.once("Debugger.paused", resolve));
    const swap = stopped.evaluate(async (stopsAtOnce) => {
      const [stopTab, { transaction }] = [new Function("debugger") as () => void, IDBDatabase.prototype];
      IDBDatabase.prototype.transaction = function (name, mode, options) {
        if (mode !== "readwrite") {
          return transaction.call(this, name, mode, options);
        }
        IDBDatabase.prototype.transaction = transaction;
        if (stopsAtOnce) {
          stopTab();
        }
        const write = transaction.call(this, name, mode, options);
        write.addEventListener("success", () => stopsAtOnce || stopTab(), { capture: true, once: true });
        return write;
      };
      const storage = new library.IndexedDbStorage("stopped");
      const bytes = await storage.load();
      return storage.compareAndSwap(bytes, new Uint8Array(bytes!.length + 1));
    }, isBeforeWrite);
    await pause;
    expectedLength! += isBeforeWrite ? 5 : 6;
    const length = await Promise.race([active.evaluate(incrementLength, 5), sleep(30_000, "blocked", { ref: false })]);
    await session.send("Debugger.resume");
    const actual = [length, await swap, await active.evaluate(incrementLength, 0)];
    assert.deepEqual(actual, [expectedLength, !isBeforeWrite, expectedLength], "W78");
  }
});

/** Returns the result of a swap that a write of release 0.5.0 precedes, and the lengths that later and concurrent reads get. */
async function swapBesideOldTab(context: TestContext, hasOldTabWritten: boolean): Promise<unknown[]> {
  const page = await (await createProfile(context)).openBlankPage(devnet.networkText);
  return page.evaluate(async (hasWritten) => {
    const [storage, { transaction }] = [new library.IndexedDbStorage("shared"), IDBDatabase.prototype];
    await storage.load();
    const database = await new Promise<IDBDatabase>((resolve) => {
      const request = indexedDB.open("superblock");
      request.addEventListener("success", () => resolve(request.result));
    });
    const openStore = () => transaction.call(database, "states", "readwrite").objectStore("states");
    if (hasWritten) {
      openStore().put(new Uint8Array(1), "shared");
    }
    await storage.compareAndSwap(await storage.load(), new Uint8Array(2));
    // The old tab writes just before the swap's write, and reads just after it.
    let read: IDBRequest | undefined;
    IDBDatabase.prototype.transaction = function (name, mode, options) {
      if (mode !== "readwrite") {
        return transaction.call(this, name, mode, options);
      }
      IDBDatabase.prototype.transaction = transaction;
      openStore().put(new Uint8Array(3), "shared");
      const write = transaction.call(this, name, mode, options);
      read = openStore().get("shared");
      return write;
    };
    const isStored = await storage.compareAndSwap(new Uint8Array(2), new Uint8Array(4));
    return [isStored, (await storage.load())?.length, read?.result.length];
  }, hasOldTabWritten);
}

test("a swap never replaces the bytes that a tab of release 0.5.0 has stored since its read", async (context) => {
  assert.deepEqual(await swapBesideOldTab(context, true), [false, 3, 3]);
});

test("a swap undoes its replacement of the first write of a tab of release 0.5.0", async (context) => {
  assert.deepEqual((await swapBesideOldTab(context, false)).slice(0, 2), [false, 3]);
});

test("no tab reads the bytes of a swap that is undone", { todo: "W78: expected to fail" }, async (context) => {
  assert.deepEqual(await swapBesideOldTab(context, false), [false, 3, 3]);
});

test("a send requests persistence, and a new page reports the loss of the database", async (context) => {
  const profile = await createProfile(context);
  const page = await profile.openBlankPage(devnet.networkText);
  const requestCount = await page.evaluate(async () => {
    let count = 0;
    navigator.storage.persist = async () => ++count < 0;
    await client.send(new TextEncoder().encode("evicted"));
    await new Promise((resolve) => indexedDB.deleteDatabase("superblock").addEventListener("success", resolve));
    return count;
  });
  const newPage = await profile.openBlankPage(devnet.networkText);
  const results = await newPage.evaluate(async () => [await client.sync(), await client.sync()]);
  assert.deepEqual([requestCount, ...results.map((result) => result.stateRecovery !== null)], [1, true, false], "W65");
});

test("a corrupt state is reported, kept and replaced", async (context) => {
  const page = await (await createProfile(context)).openBlankPage(devnet.networkText);
  const key = /^genesis_hash = "(\w+)"/m.exec(devnet.networkText)![1]!;
  await page.evaluate((name) => new library.IndexedDbStorage(name).compareAndSwap(undefined, new Uint8Array(99)), key);
  await assert.rejects(
    page.evaluate(() => client.getStoredTip()),
    /indexeddb:superblock\/\w+ is corrupt/,
  );
  const result = await devnet.expectHonestTip(await page.evaluate(() => client.sync()));
  assert.match(result.stateRecovery ?? "", /was corrupt/);
  assert.deepEqual((await page.evaluate(() => client.getStoredTip()))?.tip, result.tip);
  assert.equal(
    await page.evaluate(async (name) => (await new library.IndexedDbStorage(`${name}.corrupt`).load())?.length, key),
    99,
  );
});

test("a tab that is frozen for longer than the timeout starts its sync again", async (context) => {
  const { state, networkText } = await startHoldingEntry(context);
  const page = await (await createProfile(context)).openBlankPage(networkText);
  const session = await page.context().newCDPSession(page);
  await session.send("Debugger.enable");
  const result = page.evaluate(() => client.sync({ timeoutMs: 6000 }));
  await waitUntil("the entry replies", () => state.heldCount);
  await Promise.all([
    new Promise((resolve) => session.once("Debugger.paused", resolve)),
    session.send("Debugger.pause"),
  ]);
  state.isHolding = false;
  await sleep(7000);
  await session.send("Debugger.resume");
  await devnet.expectHonestTip(await result);
  assert.equal(await countStarts(page), 2);
});

test("a system sleep that stops performance.now starts the sync again", async (context) => {
  const { state, networkText } = await startHoldingEntry(context);
  const page = await (await createProfile(context)).openBlankPage(networkText);
  const result = page.evaluate(() => client.sync());
  await waitUntil("the entry replies", () => state.heldCount);
  await page.evaluate(() => {
    const getTime = Date.now;
    Date.now = () => getTime() + 60_000;
  });
  state.isHolding = false;
  await devnet.expectHonestTip(await result);
  assert.equal(await countStarts(page), 2);
});

test("a tab with throttled timers repeats its hello with the usual backoff, and still verifies", async (context) => {
  const { state, networkText } = await startHoldingEntry(context);
  const page = await (await createProfile(context)).openBlankPage(networkText);
  await page.evaluate(() => {
    const setTimer = window.setTimeout;
    window.setTimeout = ((callback: () => void, delayMs: number) =>
      setTimer(callback, Math.max(delayMs, 1000))) as typeof setTimeout;
  });
  const result = page.evaluate(() => client.sync());
  await waitUntil("the entry replies", () => state.heldCount);
  await sleep(5000);
  await waitUntil("the hello is repeated", () => state.heldCount > 1);
  // The hellos are due after 0, 1, 3, 7 and 15 s.
  assert.ok(state.heldCount <= 4, `${state.heldCount} hellos`);
  state.isHolding = false;
  await devnet.expectHonestTip(await result);
  assert.equal(await countStarts(page), 1);
});

test("an offline browser says so", async (context) => {
  const entry = await startEntry(entryNode, () => {});
  context.after(entry.stop);
  const profile = await createProfile(context);
  const page = await profile.openBlankPage(devnet.replaceEntries(entry.address));
  await profile.context.setOffline(true);
  const result = await page.evaluate(() => client.sync({ timeoutMs: 1000 }));
  assert.deepEqual([result.status, result.networkFailure], ["undecided", "no_network"]);
});

for (const [name, handleSocket] of Object.entries(BROKEN_ENTRIES)) {
  test(`the entry "${name}" gives no tip in Chromium`, async (context) => {
    const entry = await startEntry(entryNode, handleSocket);
    context.after(entry.stop);
    const page = await (await createProfile(context)).openBlankPage(devnet.replaceEntries(entry.address));
    const result = await page.evaluate(() => client.sync({ timeoutMs: 1000 }));
    assert.deepEqual(
      [result.status, result.tip, await page.evaluate(() => client.getStoredTip())],
      ["undecided", null, null],
    );
    assert.ok(!JSON.stringify(result).includes("<img"), JSON.stringify(result));
  });
}

test("text from the network stays text in the example", async (context) => {
  const page = await (await createProfile(context)).openExample(devnet.replaceEntries(MARKUP));
  await waitForText(page, "#status", /^Stopped$/);
  assert.ok((await page.textContent("#error"))?.includes(MARKUP), `${await page.textContent("#error")}`);
  assert.deepEqual(
    [await page.locator("img").count(), await page.evaluate(() => "isInjected" in globalThis)],
    [0, false],
  );
});
