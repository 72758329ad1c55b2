// Serves the example page on loopback, and opens it in headless Chromium.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname } from "node:path";
import { type BrowserContext, chromium } from "playwright-core";
import type * as superblock from "superblock";

const CONTENT_TYPES: Record<string, string> = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".wasm": "application/wasm",
};

// `openBlankPage` sets these.
declare global {
  var library: typeof superblock;
  var client: superblock.WalletClient;
  var progress: superblock.Progress[];
}

export async function startChromium() {
  const server = createServer((request, response) => {
    const { pathname } = new URL(request.url ?? "", "http://127.0.0.1");
    readFile(`example${pathname}`).then(
      (bytes) =>
        response.writeHead(200, { "content-type": CONTENT_TYPES[extname(pathname)] ?? "text/plain" }).end(bytes),
      () => response.writeHead(404, { "content-type": "text/html" }).end("not found"),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const launchOptions = {
    executablePath: process.env["CHROMIUM"] ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"],
    viewport: { width: 900, height: 700 },
  };
  const contexts: BrowserContext[] = [];
  const baseURL = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return {
    /** Returns a profile with an empty IndexedDB. Its pages are tabs that share it. */
    async createProfile() {
      // The empty path gives a temporary directory. An incognito profile would have another storage engine.
      const context = await chromium.launchPersistentContext("", { ...launchOptions, baseURL });
      contexts.push(context);
      return {
        context,
        async openExample(networkText: string) {
          const page = await context.newPage();
          await page.route("/network.toml", (route) => route.fulfill({ body: networkText }));
          await page.goto("/index.html");
          return page;
        },
        /** Opens a page whose global `client` uses `networkText`. */
        async openBlankPage(networkText: string) {
          const page = await context.newPage();
          await page.goto("/blank");
          await page.evaluate(
            async ([path, text]) => {
              globalThis.library = await import(path);
              globalThis.progress = [];
              globalThis.client = await library.WalletClient.open(text, {
                onProgress: (event) => progress.push(event),
              });
            },
            ["/superblock/index.js", networkText] as const,
          );
          return page;
        },
      };
    },
    async stop() {
      await Promise.all(contexts.map((context) => context.close()));
      server.close();
    },
  };
}
