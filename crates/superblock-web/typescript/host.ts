// What the WebAssembly module imports. `src/host.rs` declares it.

import { WalletError, type WalletErrorCode } from "./error.js";

/** The two clocks are read at different instants, and browsers round both. */
const CLOCK_TOLERANCE_MS = 50;

/** What differs between browsers and Node. `node.ts` replaces it. */
export const runtime = {
  createWebSocket: (url: string): WebSocket => new WebSocket(url),
  loadModule: (): Promise<Response | BufferSource> => fetch(new URL("./superblock_bg.wasm", import.meta.url)),
};

let lastTimes = { monotonicMs: performance.now(), unixMs: Date.now() };
let suspendedMs = 0;

/**
 * Returns the monotonic time, including time spent suspended. `performance.now` stops while some systems sleep, so each
 * jump of `Date.now` ahead of it is added. A clock that is set forward thus causes at most a restart of the call.
 */
export function getElapsedMs(): number {
  const times = { monotonicMs: performance.now(), unixMs: Date.now() };
  const jumpMs = times.unixMs - lastTimes.unixMs - (times.monotonicMs - lastTimes.monotonicMs);
  suspendedMs += jumpMs > CLOCK_TOLERANCE_MS ? jumpMs : 0;
  lastTimes = times;
  return times.monotonicMs + suspendedMs;
}

export function isOffline(): boolean {
  return globalThis.navigator?.onLine === false;
}

export function createError(code: WalletErrorCode, message: string): WalletError {
  return new WalletError(code, message);
}

export function describeError(error: unknown): string {
  return String(error);
}

/** A panic aborts the module, so its promises never settle. `listeners` reject those of the running calls. */
export const panicState = {
  error: undefined as WalletError | undefined,
  listeners: new Set<(error: WalletError) => void>(),
};

export function runGuarded(task: () => void): void {
  try {
    if (!panicState.error) {
      task();
    }
  } catch (cause) {
    const error = (panicState.error = new WalletError("internal", `the module has failed: ${String(cause)}`, {
      cause,
    }));
    panicState.listeners.forEach((listener) => listener(error));
  }
}

export class Socket {
  readonly #socket: WebSocket;
  #onEvent: (bytes: Uint8Array, endCause?: string) => void;

  constructor(url: string, onEvent: (bytes: Uint8Array, endCause?: string) => void) {
    this.#onEvent = onEvent;
    const socket = (this.#socket = runtime.createWebSocket(url));
    const reportEnd = (cause: string) => this.#onEvent(new Uint8Array(), `${url} ${cause}`);
    socket.binaryType = "arraybuffer";
    socket.addEventListener("open", () => this.#onEvent(new Uint8Array()));
    socket.addEventListener("message", ({ data }) =>
      typeof data === "string" ? reportEnd("sent a text message") : this.#onEvent(new Uint8Array(data)),
    );
    socket.addEventListener("error", () => reportEnd("cannot be reached, or broke the WebSocket protocol"));
    // The reason is the entry's own text, so no result repeats it.
    socket.addEventListener("close", ({ code }) => reportEnd(`closed the connection with code ${code}`));
  }

  send(bytes: Uint8Array): void {
    if (this.#socket.readyState === this.#socket.OPEN) {
      // `bytes` is a view of the module's memory, and Node sends it later.
      this.#socket.send(bytes.slice());
    }
  }

  close(): void {
    this.#onEvent = () => {};
    this.#socket.close();
  }
}
