import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import dns from "node:dns";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { gzipSync } from "node:zlib";
import {
  type CallOptions,
  type Progress,
  type StateStorage,
  WalletClient,
  type WalletErrorCode,
  computeTransactionId,
} from "superblock";
import {
  BROKEN_ENTRIES,
  type DevnetNode,
  HOSTILE_COUNT,
  forwardSocket,
  runCommand,
  startDevnet,
  startEntry,
  waitUntil,
} from "./network.js";

const devnet = await startDevnet();
const [entryNode, otherEntryNode] = devnet.listNodes("entry") as [DevnetNode, DevnetNode];
const honestEntry = `${entryNode.peer.split("@")[0]}@${entryNode.public_http?.replace("http", "ws")}`;
after(devnet.stop);

class MemoryStorage implements StateStorage {
  readonly name = "test storage";
  bytes: Uint8Array | undefined;
  isFull = false;
  /** Each swap waits for it. */
  swapStart = Promise.resolve();

  async load() {
    return this.bytes;
  }

  async compareAndSwap(expected: Uint8Array | undefined, bytes: Uint8Array) {
    await this.swapStart;
    if (this.isFull) {
      throw new Error("quota exceeded");
    }
    const isExpected = String(expected) === String(this.bytes);
    this.bytes = isExpected ? bytes : this.bytes;
    return isExpected;
  }

  async backUpCorruption() {
    assert.fail("no test corrupts it");
  }
}

/** Returns the names of the fields of `value`, without their case and underscores. */
function listFields(value: object): string[] {
  return Object.keys(value).map((name) => name.replaceAll("_", "").toLowerCase());
}

async function syncOnce(networkText: string, timeoutMs?: number) {
  return (await WalletClient.open(networkText)).sync({ timeoutMs });
}

test("the WebAssembly has at most 550,000 gzipped bytes", (context) => {
  const byteCount = gzipSync(readFileSync("node_modules/superblock/superblock_bg.wasm")).length;
  context.diagnostic(`${byteCount} gzipped bytes`);
  assert.ok(byteCount <= 550_000, `${byteCount} bytes`);
});

test("a client syncs, sends and confirms, with the fields of the commands and of its types", async () => {
  const events: Progress[] = [];
  const client = await WalletClient.open(devnet.networkText, { onProgress: (event) => events.push(event) });
  assert.equal(await client.getStoredTip(), null);
  const sync = await devnet.expectHonestTip(await client.sync());
  assert.deepEqual([sync.isAttested, sync.carrier, sync.excludedPeers.length], [true, "websocket", HOSTILE_COUNT]);
  assert.deepEqual([...new Set(events.map((event) => event.phase))], ["connecting", "verifying"]);
  const stored = await client.getStoredTip();
  assert.deepEqual(stored?.tip, sync.tip);

  const send = await client.send(Buffer.from("pay 7"), { isFirstAttempt: true });
  assert.deepEqual([send.status, send.paymentStatus], ["accepted", "pending"]);
  await waitUntil("the payment is mined", async () => (await client.confirm(send.id)).status === "confirmed");
  const confirmation = await client.confirm(send.id);
  assert.equal((await client.confirm("00".repeat(32))).paymentStatus, "unknown");
  const { payments } = await client.confirmMany(["00".repeat(32), send.id]);
  const block = payments[1]!.block!;
  const { blocks } = await client.checkBlocks([block, { hash: block.hash, height: 1 }]);
  assert.deepEqual(
    [...payments, ...blocks].map(({ status }) => status),
    ["unknown", "confirmed", "on_chain", "orphaned"],
  );

  const transactionPath = join(devnet.directory, "transaction");
  writeFileSync(transactionPath, "pay 7");
  const commands = [
    [sync, "sync"],
    [send, "send", `--file=${transactionPath}`],
    [confirmation, "confirm", `--transaction=${send.id}`],
  ] as const;
  for (const [result, ...command] of commands) {
    const state = `--state=${join(devnet.directory, "state")}`;
    const expected = JSON.parse(runCommand(...command, state, `--network=${devnet.networkPath}`, "--json"));
    assert.deepEqual(listFields(result), listFields(expected));
  }
  const declarations = readFileSync("node_modules/superblock/results.d.ts", "utf8");
  const names = JSON.stringify([sync, send, confirmation, stored, events, blocks]).matchAll(/"(\w+)":/g);
  assert.deepEqual(
    [...names].map((match) => match[1]).filter((name) => !declarations.includes(` ${name}: `)),
    [],
  );
});

test("a follower reports new tips and a watched payment, until its signal aborts", async () => {
  const [client, controller] = [await WalletClient.open(devnet.networkText), new AbortController()];
  const follower = client.follow({ intervalMs: 200, signal: controller.signal });
  const { id } = await (await WalletClient.open(devnet.networkText)).send(Buffer.from("pay the follower"));
  follower.watchPayment(id);
  const [heights, events] = [new Set<number>(), [] as string[]];
  const followChain = async () => {
    for await (const update of follower) {
      heights.add((await devnet.expectHonestTip(update)).tip.height);
      events.push(...update.events.map((event) => `${event.kind} ${event.id}`));
      if (heights.size >= 3 && events.length > 0) {
        setTimeout(() => controller.abort(), 10);
      }
    }
  };
  await assert.rejects(followChain, { name: "AbortError" });
  assert.equal(events[0], `confirmed ${id}`);
});

test("a script exits by itself after its calls", async () => {
  const script = `import { WalletClient } from "superblock";
    console.log((await (await WalletClient.open(process.argv[1])).sync()).status);`;
  const scriptArguments = ["--input-type=module", "--eval", script, devnet.networkText];
  const { stdout } = await promisify(execFile)(process.execPath, scriptArguments, { timeout: 20_000 });
  assert.equal(stdout, "verified\n");
});

test("an aborted send stores its transaction and closes its socket", async (context) => {
  const entry = await startEntry(entryNode, () => {});
  context.after(entry.stop);
  const [storage, controller] = [new MemoryStorage(), new AbortController()];
  const client = await WalletClient.open(devnet.replaceEntries(entry.address), { storage });
  const send = client.send(Buffer.from("aborted"), { isFirstAttempt: true, signal: controller.signal });
  const repeat = client.send(Buffer.from("repeated"), { signal: controller.signal });
  await waitUntil("the client connects", () => entry.countSockets() >= 2);
  controller.abort(new Error("cancelled by the test"));
  await assert.rejects(repeat, /cancelled by the test/);
  assert.equal((await send).paymentStatus, "unknown", "W62");
  assert.notEqual(storage.bytes, undefined);
  const sends = await (await WalletClient.open(devnet.networkText, { storage })).listSends();
  assert.deepEqual(
    sends.map(({ status }) => status),
    ["unknown", "unknown"],
  );
  await waitUntil("the socket closes", () => entry.countSockets() === 0, 5000);
});

test("a first attempt whose write outlasts a timeout or a signal permits no other payment", async () => {
  const sendDuringStall = async (options: CallOptions) => {
    let endStall!: () => void;
    const storage = Object.assign(new MemoryStorage(), { swapStart: new Promise<void>((end) => (endStall = end)) });
    const client = await WalletClient.open(devnet.networkText, { storage });
    const result = await client.send(Buffer.from("slow"), { isFirstAttempt: true, ...options });
    assert.equal(result.paymentStatus, "unknown", "W61");
    endStall();
    await waitUntil("the write ends", async () => (await client.listSends()).length === 1);
    return /within 10s|timeout or cancellation/.exec(result.saveError ?? "")?.[0];
  };
  const causes = await Promise.all(
    [{}, { timeoutMs: 5000 }, { signal: AbortSignal.timeout(100) }].map(sendDuringStall),
  );
  assert.deepEqual(causes, ["within 10s", "timeout or cancellation", "timeout or cancellation"]);
});

test("a sync ends at its timeout while the storage does not answer", async () => {
  const storage = new MemoryStorage();
  const client = await WalletClient.open(devnet.networkText, { storage });
  storage.load = () => new Promise(() => {});
  assert.equal((await client.sync({ timeoutMs: 6000 })).reason, "deadline");
});

test("a freeze during a sync's first read of the storage starts the sync again", async () => {
  const storage = new MemoryStorage();
  const client = await WalletClient.open(devnet.networkText, { storage });
  const load = storage.load.bind(storage);
  storage.load = async () => {
    storage.load = load;
    await sleep(10);
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 11_000);
    return load();
  };
  await devnet.expectHonestTip(await client.sync({ timeoutMs: 10_000 }));
});

test("a send waits for a stalled storage until 1 s after its timeout", async () => {
  const measureSend = async (_: unknown, stalledIndex: number) => {
    const storage = new MemoryStorage();
    const client = await WalletClient.open(devnet.networkText, { storage });
    const compareAndSwap = storage.compareAndSwap.bind(storage);
    let swapIndex = 0;
    storage.compareAndSwap = (expected, bytes) =>
      swapIndex++ === stalledIndex ? new Promise(() => {}) : compareAndSwap(expected, bytes);
    return (await client.send(new TextEncoder().encode(`stalled ${stalledIndex}`), { timeoutMs: 1500 })).elapsedMs;
  };
  const durationsMs = await Promise.all(Array.from({ length: 3 }, measureSend));
  assert.ok(Math.max(...durationsMs) < 3000, `${durationsMs} ms`);
});

test("an aborted send whose slow write succeeds gives no stateRecovery, and one whose write fails does", async () => {
  const getRecovery = async (isFull: boolean) => {
    const storage = Object.assign(new MemoryStorage(), { swapStart: sleep(2500), isFull });
    const client = await WalletClient.open(devnet.networkText, { storage });
    assert.ok((await client.send(Buffer.from("aborted"), { signal: AbortSignal.timeout(100) })).saveError);
    await storage.swapStart;
    return [(await client.listSends()).length, (await client.sync()).stateRecovery !== null];
  };
  const expected = [
    [1, false],
    [0, true],
  ];
  assert.deepEqual(await Promise.all([false, true].map(getRecovery)), expected, "W89");
});

test("computeTransactionId gives the id of a send", async () => {
  const [client, transaction] = [await WalletClient.open(devnet.networkText), Buffer.from("pay 5")];
  assert.equal(await computeTransactionId(transaction), (await client.send(transaction, { timeoutMs: 0 })).id);
});

test("a send that another client withdraws before a connection is ready never leaves", async (context) => {
  let isHolding = true;
  const entry = await startEntry(entryNode, (socket) =>
    forwardSocket(socket, entryNode, async (bytes) => {
      await waitUntil("the test releases the reply", () => !isHolding);
      return bytes;
    }),
  );
  context.after(entry.stop);
  const [networkText, storage] = [devnet.replaceEntries(entry.address), new MemoryStorage()];
  const send = (await WalletClient.open(networkText, { storage })).send(Buffer.from("withdrawn"));
  await waitUntil("the client connects", entry.countSockets);
  const otherClient = await WalletClient.open(networkText, { storage });
  await otherClient.withdrawSend((await otherClient.listSends())[0]!.id);
  isHolding = false;
  const { isWithdrawn, acceptedPeerCount } = await send;
  assert.deepEqual([isWithdrawn, acceptedPeerCount], [true, 0], "W63");
});

test("a slow connect to a name's first address outlasts the failure of its second", async (context) => {
  // The stopped server's queue is full, so it drops the first SYN.
  const script = `const server = net.createServer((socket) => socket.on("data", () => console.log("request")));
    server.listen({ host: "127.0.0.1", port: 0, backlog: 1 }, () => console.log(server.address().port));`;
  const server = spawn(process.execPath, ["--eval", script]);
  const port = Number(String(await once(server.stdout, "data")));
  server.kill("SIGSTOP");
  const fillers = [0, 1, 2, 3].map(() => connect(port, "127.0.0.1").on("error", () => {}));
  context.after(() => [server.kill("SIGKILL"), ...fillers.map((filler) => filler.destroy())]);
  await once(fillers[1]!, "connect");
  const addresses = [
    { address: "127.0.0.1", family: 4 },
    { address: "::1", family: 6 },
  ];
  context.mock.method(dns, "lookup", (_: string, __: object, onResult: Function) => onResult(null, addresses));
  const { runtime } = await import(pathToFileURL("node_modules/superblock/host.js").href);
  const socket = runtime.createWebSocket(`ws://entry.test:${port}`);
  const failure = new Promise((resolve) => socket.addEventListener("error", () => resolve("error")));
  await sleep(600);
  server.kill("SIGCONT");
  assert.equal(await Promise.race([failure, once(server.stdout, "data").then(String)]), "request\n", "W84");
  socket.close();
});

test("a full storage fails a first attempt, and a sync reports it", async () => {
  const storage = Object.assign(new MemoryStorage(), { isFull: true });
  const client = await WalletClient.open(devnet.networkText, { storage });
  await assert.rejects(client.send(Buffer.from("unstored"), { isFirstAttempt: true }), {
    code: "state",
    message: /test storage.*quota exceeded/,
  });
  const result = await devnet.expectHonestTip(await client.sync());
  assert.match(result.saveError ?? "", /quota exceeded/);
  assert.deepEqual(result.sends, []);
});

test("an imported list replaces a dead entry, and a forged one is refused", async (context) => {
  const entry = await startEntry(entryNode, () => {});
  context.after(entry.stop);
  const [keyPath, networkPath, listPath] = ["publisher.key", "published.toml", "peers.toml"].map((name) =>
    join(devnet.directory, name),
  );
  const publisher = runCommand("key", "generate", keyPath!);
  runCommand("network-file", `--network=${devnet.networkPath}`, `--publisher=${publisher}`, `--output=${networkPath}`);
  const listArguments = [`--key-file=${keyPath}`, `--network=${networkPath}`, `--output=${listPath}`, "--version=7"];
  runCommand("peer-list", "sign", ...listArguments, `--remove=${otherEntryNode.peer.split("@")[0]}`);
  const publisherLine = /^publisher = .*$/m.exec(readFileSync(networkPath!, "utf8"));
  const client = await WalletClient.open(`${publisherLine}\n${devnet.replaceEntries(entry.address)}`);
  const list = readFileSync(listPath!, "utf8");
  await assert.rejects(client.importPeerList(Buffer.from(list.replace("version = 7", "version = 8"))), {
    code: "invalid_argument",
    message: /sign/,
  });
  assert.deepEqual(
    [await client.importPeerList(Buffer.from(list)), await client.importPeerList(Buffer.from(list))],
    [true, false],
  );
  assert.equal((await devnet.expectHonestTip(await client.sync())).listVersion, 7);
});

test("bad input gives a WalletError that names it", async () => {
  const client = await WalletClient.open(devnet.networkText);
  const deniedStorage = new MemoryStorage();
  deniedStorage.load = () => Promise.reject(new Error("access denied"));
  const cases: [() => unknown, WalletErrorCode, RegExp][] = [
    [() => WalletClient.open("peers = ["), "network_file", /networkText/],
    [
      () => WalletClient.open(devnet.replaceEntries(entryNode.peer)),
      "network_file",
      /no entry with a ws:\/\/ or wss:\/\//,
    ],
    [() => WalletClient.open(undefined as never), "invalid_argument", /networkText: expected a string/],
    [() => WalletClient.open(devnet.networkText, { storage: {} as never }), "invalid_argument", /storage/],
    [() => WalletClient.open(devnet.networkText, { storage: deniedStorage }), "state", /test storage.*access denied/],
    [() => client.sync({ timeoutMs: -1 }), "invalid_argument", /timeoutMs.*got -1/],
    [() => client.sync({ timeoutMs: NaN }), "invalid_argument", /timeoutMs.*got NaN/],
    [() => client.sync({ signal: {} as never }), "invalid_argument", /signal/],
    [() => client.send("text" as never), "invalid_argument", /transaction: expected a Uint8Array/],
    [() => client.send(new Uint8Array()), "invalid_argument", /0 bytes/],
    [() => client.send(new Uint8Array(20_000)), "invalid_argument", /20000 bytes/],
    [() => client.confirm("é".repeat(32)), "invalid_argument", /transactionId/],
    [() => client.confirmMany("text" as never), "invalid_argument", /transactionIds: expected an array/],
    [() => client.checkBlocks([{ hash: "00".repeat(32), height: -1 }]), "invalid_argument", /blocks.height/],
    [() => client.importPeerList(new Uint8Array(5)), "network_file", /no publisher/],
    [() => client.follow({ intervalMs: Infinity }), "invalid_argument", /intervalMs/],
    [
      () => client.follow().watchPayment("00".repeat(32), { hash: "x", height: 1 }),
      "invalid_argument",
      /lastBlock.hash/,
    ],
  ];
  for (const [call, code, message] of cases) {
    await assert.rejects(async () => call(), { name: "WalletError", code, message }, String(call));
  }
  await devnet.expectHonestTip(await client.sync());
});

for (const [name, handleSocket] of Object.entries(BROKEN_ENTRIES)) {
  test(`the entry "${name}" gives no tip alone, and blocks no other entry`, async (context) => {
    const entry = await startEntry(otherEntryNode, handleSocket);
    context.after(entry.stop);
    const result = await syncOnce(devnet.replaceEntries(entry.address), 1000);
    assert.deepEqual([result.status, result.tip, result.canRetry], ["undecided", null, true]);
    assert.match(result.message ?? "", /no entry has answered/);
    const syncs = [0, 1, 2, 3].map(() => syncOnce(devnet.replaceEntries(entry.address, honestEntry)));
    await Promise.all(syncs.map((sync) => sync.then(devnet.expectHonestTip)));
  });
}

test("entries that serve the fork cause no wrong tip, with or without monitors", async (context) => {
  const checkEntry = async (node: DevnetNode) => {
    const entry = await startEntry(node, forwardSocket);
    context.after(entry.stop);
    // A key has only one role.
    const listEntries = (...others: string[]) =>
      devnet.replaceEntries(entry.address, ...others).replace(`"${node.peer}",`, "");
    const texts = [listEntries(), listEntries().replace(/^monitors = \[[^\]]*\]/m, "")];
    for (const result of await Promise.all(texts.map((text) => syncOnce(text, 10_000)))) {
      context.diagnostic(result.message ?? (await devnet.expectHonestTip(result)).status);
    }
    await devnet.expectHonestTip(await syncOnce(listEntries(honestEntry)));
  };
  await Promise.all(devnet.listNodes("hostile").map(checkEntry));
});
