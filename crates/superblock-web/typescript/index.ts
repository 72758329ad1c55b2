import { WalletError } from "./error.js";
import { panicState, runtime } from "./host.js";
import type {
  BlockId,
  BlocksResult,
  ConfirmResult,
  FollowUpdate,
  PaymentsResult,
  Progress,
  SendResult,
  SentPayment,
  StoredTip,
  SyncResult,
} from "./results.js";
import { IndexedDbStorage, type StateStorage } from "./storage.js";
import initializeModule, * as wasm from "./superblock.js";

export * from "./error.js";
export type * from "./results.js";
export * from "./storage.js";

const DEFAULT_TIMEOUT_MS = 45_000;
const DEFAULT_INTERVAL_MS = 5000;
const MAXIMUM_DURATION_MS = 2 ** 31 - 1;

export interface OpenOptions {
  /** By default, IndexedDB with the genesis hash as the key. Without IndexedDB, as in Node, the state stays in memory. */
  storage?: StateStorage;
  /** Receives the progress of every call. */
  onProgress?: (progress: Progress) => void;
}

export interface CallOptions {
  /** After this time, the result is undecided. The default is 45,000. */
  timeoutMs?: number;
  /**
   * Rejects the call with the signal's reason. A send that has started stores its transaction first, and resolves
   * instead if it is a first attempt or has a `saveError`.
   */
  signal?: AbortSignal;
}

export interface SendOptions extends CallOptions {
  /** States that these bytes were never sent, on any device. Only then can the status be `not_sent`. */
  isFirstAttempt?: boolean;
}

export interface FollowOptions extends CallOptions {
  /** The time between two polls for a new tip. The default is 5,000. */
  intervalMs?: number;
}

/** Yields the first result, each new tip, each change of a payment, and every undecided sync. */
export interface Follower extends AsyncIterable<FollowUpdate> {
  /** Starts a sync at once. `lastBlock` is the block of a confirmation that the app has stored. */
  watchPayment(transactionId: string, lastBlock?: BlockId): void;
  unwatchPayment(transactionId: string): void;
}

function checkArgument(isValid: boolean, name: string, expected: string): void {
  if (!isValid) {
    throw new WalletError("invalid_argument", `invalid ${name}: expected ${expected}`);
  }
}

function checkString(name: string, value: string): string {
  checkArgument(typeof value === "string", name, "a string");
  return value;
}

function checkBytes(name: string, value: Uint8Array): Uint8Array {
  checkArgument(value instanceof Uint8Array, name, "a Uint8Array");
  return value;
}

function checkArray<Item>(name: string, value: readonly Item[]): Item[] {
  checkArgument(Array.isArray(value), name, "an array");
  return [...value];
}

function checkHeight(name: string, value: number): number {
  checkArgument(Number.isSafeInteger(value) && value >= 0, name, "a whole number");
  return value;
}

function checkDuration(name: string, value: number): number {
  const isValid = typeof value === "number" && value >= 0 && value <= MAXIMUM_DURATION_MS;
  checkArgument(isValid, name, `0 to ${MAXIMUM_DURATION_MS} milliseconds, got ${String(value)}`);
  return Math.ceil(value);
}

function getTimeoutMs({ timeoutMs = DEFAULT_TIMEOUT_MS }: CallOptions): number {
  return checkDuration("timeoutMs", timeoutMs);
}

/** Puts the fields in camel case, and converts each `bigint` as `JSON.parse` converts its digits. */
function convertResult(value: unknown): unknown {
  if (typeof value !== "object" || value === null) {
    return typeof value === "bigint" ? Number(value) : value;
  }
  const convertName = (name: string) => name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
  return Array.isArray(value)
    ? value.map(convertResult)
    : Object.fromEntries(Object.entries(value).map(([name, field]) => [convertName(name), convertResult(field)]));
}

/** Starts a call of the module with a promise that resolves when `signal` aborts. */
async function runCall<Result>(
  signal: AbortSignal | undefined,
  start: (cancellation: Promise<void>) => Promise<unknown>,
): Promise<Result> {
  checkArgument(signal === undefined || signal instanceof AbortSignal, "signal", "an AbortSignal");
  signal?.throwIfAborted();
  if (panicState.error) {
    throw panicState.error;
  }
  let cancel!: () => void;
  let fail!: (error: WalletError) => void;
  const cancellation = new Promise<void>((resolve) => (cancel = resolve));
  const failure = new Promise<never>((_, reject) => (fail = reject));
  signal?.addEventListener("abort", cancel);
  panicState.listeners.add(fail);
  try {
    const result = await Promise.race([failure, start(cancellation)]);
    if (result === undefined) {
      throw signal?.reason;
    }
    return convertResult(result) as Result;
  } finally {
    signal?.removeEventListener("abort", cancel);
    panicState.listeners.delete(fail);
    cancel();
  }
}

let moduleLoad: Promise<unknown> | undefined;

function loadModule(): Promise<unknown> {
  return (moduleLoad ??= initializeModule({ module_or_path: runtime.loadModule() }).catch((error: unknown) => {
    moduleLoad = undefined;
    throw error;
  }));
}

/** Returns the id of `transaction` in hexadecimal, without using the network. */
export async function computeTransactionId(transaction: Uint8Array): Promise<string> {
  checkBytes("transaction", transaction);
  await loadModule();
  return wasm.computeTransactionId(transaction);
}

/** A light client for one network. It holds no socket or timer between calls, which run one at a time. */
export class WalletClient {
  readonly #client: wasm.Client;

  private constructor(client: wasm.Client) {
    this.#client = client;
  }

  /** `networkText` is a network file that lists at least one `ws://` or `wss://` entry. */
  static async open(networkText: string, { storage, onProgress }: OpenOptions = {}): Promise<WalletClient> {
    checkString("networkText", networkText);
    checkArgument(onProgress === undefined || typeof onProgress === "function", "onProgress", "a function");
    if (storage !== undefined) {
      const methods = [storage?.load, storage?.compareAndSwap, storage?.backUpCorruption];
      const isValid = typeof storage?.name === "string" && methods.every((method) => typeof method === "function");
      checkArgument(isValid, "storage", "name, load, compareAndSwap and backUpCorruption");
      const indexMethods = storage.sendIndex ? [storage.sendIndex.load, storage.sendIndex.store] : [];
      const hasValidIndex = indexMethods.every((method) => typeof method === "function");
      checkArgument(hasValidIndex, "storage.sendIndex", "load and store");
    }
    await loadModule();
    const createStorage = (genesisHash: string) =>
      storage ?? (globalThis.indexedDB && new IndexedDbStorage(genesisHash));
    // The listener runs outside the module, so it may throw and may call the client.
    const listener =
      onProgress && ((event: unknown) => queueMicrotask(() => onProgress(convertResult(event) as Progress)));
    return new WalletClient(await wasm.Client.open(networkText, createStorage, listener));
  }

  /** Verifies the tip with the most work, then checks the stored sends and resends those that are due. */
  sync(options: CallOptions = {}): Promise<SyncResult> {
    return runCall(options.signal, (cancellation) => this.#client.sync(getTimeoutMs(options), cancellation));
  }

  /** Stores `transaction` and offers it to the entries. Sending the same bytes again is safe. */
  send(transaction: Uint8Array, options: SendOptions = {}): Promise<SendResult> {
    return runCall(options.signal, (cancellation) =>
      this.#client.send(
        checkBytes("transaction", transaction),
        options.isFirstAttempt === true,
        getTimeoutMs(options),
        cancellation,
      ),
    );
  }

  /** Syncs, and asks for a proof of the transaction. An entry's denial proves nothing, so the status is never `not_found`. */
  confirm(transactionId: string, options: CallOptions = {}): Promise<ConfirmResult> {
    return runCall(options.signal, (cancellation) =>
      this.#client.confirm(checkString("transactionId", transactionId), getTimeoutMs(options), cancellation),
    );
  }

  /** Confirms all of `transactionIds` with one sync. */
  confirmMany(transactionIds: readonly string[], options: CallOptions = {}): Promise<PaymentsResult> {
    return runCall(options.signal, (cancellation) => {
      const ids = checkArray("transactionIds", transactionIds).map((id) => checkString("transactionIds", id));
      return this.#client.confirmMany(ids, getTimeoutMs(options), cancellation);
    });
  }

  /** Syncs, then checks which of `blocks` are still on the chain. It reveals no transaction id. */
  checkBlocks(blocks: readonly BlockId[], options: CallOptions = {}): Promise<BlocksResult> {
    return runCall(options.signal, (cancellation) => {
      const hashes = checkArray("blocks", blocks).map((block) => checkString("blocks.hash", block?.hash));
      const heights = Float64Array.from(blocks, (block) => checkHeight("blocks.height", block.height));
      return this.#client.checkBlocks(hashes, heights, getTimeoutMs(options), cancellation);
    });
  }

  /** Returns a follower for `for await`. `timeoutMs` limits each of its syncs. */
  follow({ intervalMs = DEFAULT_INTERVAL_MS, ...options }: FollowOptions = {}): Follower {
    const follower = this.#client.follow(checkDuration("intervalMs", intervalMs), getTimeoutMs(options));
    return {
      watchPayment(transactionId, lastBlock) {
        const height = lastBlock ? checkHeight("lastBlock.height", lastBlock.height) : 0;
        const hash = lastBlock && checkString("lastBlock.hash", lastBlock.hash);
        follower.watchPayment(checkString("transactionId", transactionId), hash, height);
      },
      unwatchPayment: (transactionId) => follower.unwatchPayment(checkString("transactionId", transactionId)),
      async *[Symbol.asyncIterator]() {
        for (;;) {
          yield runCall<FollowUpdate>(options.signal, (cancellation) => follower.waitForUpdate(cancellation));
        }
      },
    };
  }

  /** Returns the last tip that any client of this state has verified, without using the network. */
  getStoredTip(): Promise<StoredTip | null> {
    return runCall(undefined, (cancellation) => this.#client.getStoredTip(cancellation));
  }

  /** Returns the stored sends, the oldest first, without using the network. */
  listSends(): Promise<SentPayment[]> {
    return runCall(undefined, (cancellation) => this.#client.listSends(cancellation));
  }

  /** Stops resending a transaction until {@link resumeSend}, and returns its last state. A node that has it can still mine it. */
  withdrawSend(transactionId: string): Promise<SentPayment | null> {
    return runCall(undefined, (cancellation) =>
      this.#client.withdrawSend(checkString("transactionId", transactionId), cancellation),
    );
  }

  /** Stores a withdrawn transaction again. The next send or sync transmits it. */
  resumeSend(transaction: Uint8Array): Promise<SentPayment> {
    return runCall(undefined, (cancellation) =>
      this.#client.resumeSend(checkBytes("transaction", transaction), cancellation),
    );
  }

  /** Stores a signed list from the app's own channel. Returns whether it is newer than the wallet's list. */
  importPeerList(list: Uint8Array): Promise<boolean> {
    return runCall(undefined, (cancellation) => this.#client.importPeerList(checkBytes("list", list), cancellation));
  }

  /** Restarts a running call on new connections, and wakes a follower. Call it on the `online` event. */
  notifyNetworkChange(): void {
    this.#client.notifyNetworkChange();
  }
}
