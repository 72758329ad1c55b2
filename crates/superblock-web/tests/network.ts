// A devnet on loopback, and WebSocket servers that stand in for its entries.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { type AddressInfo, connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { SyncResult, VerifiedSync } from "superblock";
import { type WebSocket, WebSocketServer } from "ws";

const EXECUTABLE = process.env["SUPERBLOCK_EXECUTABLE"] ?? "superblock";
export const HOSTILE_COUNT = 4;
export const MARKUP = "<img src=x onerror=globalThis.isInjected=true>";

export interface DevnetNode {
  role: string;
  peer: string;
  http: string;
  public_http?: string;
}

export async function waitUntil(description: string, condition: () => unknown, timeoutMs = 60_000): Promise<void> {
  for (const deadline = Date.now() + timeoutMs; !(await condition()); await sleep(50)) {
    assert.ok(Date.now() < deadline, `timed out after ${timeoutMs} ms: ${description}`);
  }
}

export function runCommand(...commandArguments: string[]): string {
  return execFileSync(EXECUTABLE, commandArguments, { encoding: "utf8", stdio: "pipe" }).trim();
}

/** Returns once the monitors have marked exactly the peers on the fork, which a browser cannot examine itself. */
export async function startDevnet(chainArguments = ["--blocks=20000", "--fork-depth=2000", "--mining-interval=1s"]) {
  const directory = mkdtempSync(join(tmpdir(), "superblock-web-"));
  const roleArguments = ["--nodes=13", `--hostile=${HOSTILE_COUNT}`, "--monitors=3", "--entries=2", "--websocket"];
  const child = spawn(EXECUTABLE, ["devnet", `--directory=${directory}`, ...roleArguments, ...chainArguments], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  process.once("exit", () => child.kill());
  const [manifestPath, networkPath] = [join(directory, "devnet.json"), join(directory, "network.toml")];
  await waitUntil("the devnet starts", () => child.exitCode !== null || existsSync(manifestPath), 300_000);
  const nodes: DevnetNode[] = JSON.parse(readFileSync(manifestPath, "utf8")).nodes;
  const networkText = readFileSync(networkPath, "utf8");
  const listNodes = (role: string) => nodes.filter((node) => node.role === role);
  for (const monitor of listNodes("monitor")) {
    await waitUntil("a monitor marks only the fork", async () => {
      const { peers }: { peers: { cause: string | null }[] } = await (await fetch(`${monitor.http}/v1/peers`)).json();
      const causes = peers.flatMap((peer) => peer.cause ?? []);
      return causes.length === HOSTILE_COUNT && causes.every((cause) => cause === "other_chain");
    });
  }
  return {
    directory,
    networkPath,
    networkText,
    listNodes,
    /** Returns the network file with other `entries`. */
    replaceEntries: (...entries: string[]) =>
      networkText.replace(/^entries = \[[^\]]*\]/m, `entries = ${JSON.stringify(entries)}`),
    /** Fails unless the tip of `result` is at most k blocks from an honest node's. The fork is far shorter. */
    async expectHonestTip(result: SyncResult): Promise<VerifiedSync> {
      assert.equal(result.status, "verified", JSON.stringify(result));
      const { tip }: VerifiedSync = await (await fetch(`${listNodes("honest")[0]?.http}/v1/status`)).json();
      assert.ok(Math.abs(tip.height - result.tip.height) <= 32, `height ${result.tip.height}, expected ${tip.height}`);
      return result;
    },
    async stop() {
      child.kill();
      await once(child, "exit");
      rmSync(directory, { recursive: true });
    },
  };
}

/** Returns the address of an entry with the keys of `node`, on the loopback port of `server`. */
export function formatEntry(node: DevnetNode, server: { address(): unknown }): string {
  return `${node.peer.split("@")[0]}@ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Serves WebSockets with `handleSocket`, in place of `node`. */
export async function startEntry(node: DevnetNode, handleSocket: (socket: WebSocket, node: DevnetNode) => void) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("connection", (socket) =>
    handleSocket(
      socket.on("error", () => {}),
      node,
    ),
  );
  await once(server, "listening");
  return {
    address: formatEntry(node, server),
    countSockets: () => server.clients.size,
    stop() {
      server.clients.forEach((socket) => socket.terminate());
      server.close();
    },
  };
}

/** Carries `socket` to the TCP port of `node`. Each part of its replies passes `transform` first. */
export function forwardSocket(socket: WebSocket, node: DevnetNode, transform = async (bytes: Buffer) => bytes): void {
  const stream = connect(Number(node.peer.split(":").at(-1)), "127.0.0.1").setNoDelay();
  socket.on("message", (bytes: Buffer) => stream.write(bytes)).on("close", () => stream.destroy());
  const copyReplies = async () => {
    for await (const chunk of stream) {
      const bytes = await transform(chunk);
      for (let offset = 0; offset < bytes.length; offset += 4096) {
        socket.send(bytes.subarray(offset, offset + 4096));
      }
    }
  };
  copyReplies()
    .catch(() => {})
    .finally(() => socket.close());
}

/** Entries that hold no key, by their behaviour. */
export const BROKEN_ENTRIES: Record<string, (socket: WebSocket, node: DevnetNode) => void> = {
  silent: () => {},
  garbage: (socket) => socket.on("message", () => socket.send(Buffer.alloc(300, 0).fill(60, 1))),
  text: (socket) => socket.send(MARKUP),
  closing: (socket) => socket.close(4000, MARKUP),
  oversized: (socket) => socket.send(Buffer.alloc(100_000, 1)),
  flooding: (socket) => Array.from({ length: 1000 }, () => socket.send(Buffer.alloc(4096, 0xff))),
  tampering: (socket, node) => forwardSocket(socket, node, async (bytes) => bytes.fill(bytes[2]! ^ 1, 2, 3)),
};
