/** One byte string that several tabs or processes may share. */
export interface StateStorage {
  /** Names it in errors. */
  readonly name: string;
  /** Returns `undefined` if nothing is stored. */
  load(): Promise<Uint8Array | undefined>;
  /**
   * Stores `bytes` atomically and durably if the storage has `expected`, and returns whether it did. It may take any
   * time, but must not settle while `bytes` can still become stored.
   */
  compareAndSwap(expected: Uint8Array | undefined, bytes: Uint8Array): Promise<boolean>;
  /** Keeps a copy of a corrupt state, which the next swap replaces. */
  backUpCorruption(bytes: Uint8Array): Promise<void>;
  /** Without it, only an open client notices a deleted or restored state. */
  readonly sendIndex?: SendIndexStorage;
}

/** A second byte string with the ids of the sends and withdrawals. It must not be deleted or restored with the state. */
export interface SendIndexStorage {
  /** Returns `undefined` if nothing is stored. */
  load(): Promise<Uint8Array | undefined>;
  store(bytes: Uint8Array): Promise<void>;
}

const DATABASE_NAME = "superblock";
const STORE_NAME = "states";
/** The bits of the number of swaps. */
const LEVELS = Array.from({ length: 53 }, (_, level) => level);
/** A state ends with the SHA-256 hash of its other bytes. */
const CHECKSUM_LENGTH = 32;
/** How long a tab of release 0.5.0 is assumed to stay open after its last swap. */
const OLD_TAB_LIFETIME_MS = 30 * 24 * 3600 * 1000;

interface SwapHistory {
  swapCount: number;
  /** The end of the bytes of the last counted swap. */
  checksum?: Uint8Array;
  /** When a swap last found bytes that no counted swap had stored, in Unix milliseconds. */
  uncountedSwapTime: number;
}

function hasBytes(value: unknown, expected: Uint8Array | undefined): boolean {
  if (!(value instanceof Uint8Array) || expected === undefined) {
    return value === expected;
  }
  return value.length === expected.length && value.every((byte, index) => byte === expected[index]);
}

function waitForResult<Result>(request: IDBRequest<Result>): Promise<Result> {
  return new Promise((resolve, reject) => {
    request.addEventListener("success", () => resolve(request.result));
    request.addEventListener("error", () => reject(request.error));
  });
}

/** The item `name` of `localStorage`. A worker has none, and a page can be denied it: the index is then missing. */
function createLocalIndex(name: string): SendIndexStorage {
  let hasRequestedPersistence = false;
  return {
    async load() {
      try {
        const text = localStorage.getItem(name);
        return text === null ? undefined : Uint8Array.from(text, (character) => character.charCodeAt(0));
      } catch {
        return undefined;
      }
    },
    async store(bytes) {
      // Otherwise the browser may evict the site's data. Some browsers ask the user, so this waits for the first send.
      if (!hasRequestedPersistence) {
        hasRequestedPersistence = true;
        globalThis.navigator?.storage?.persist?.().catch(() => {});
      }
      try {
        localStorage.setItem(name, Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
      } catch {
        // The state itself is stored.
      }
    },
  };
}

/** The record `key` of the object store `states` in the origin's IndexedDB database `superblock`. */
export class IndexedDbStorage implements StateStorage {
  readonly name: string;
  readonly sendIndex: SendIndexStorage;
  readonly #key: string;

  constructor(key: string) {
    this.name = `indexeddb:${DATABASE_NAME}/${key}`;
    this.sendIndex = createLocalIndex(this.name);
    this.#key = key;
  }

  async load(): Promise<Uint8Array | undefined> {
    return (await this.#readRecord()).bytes;
  }

  compareAndSwap(expected: Uint8Array | undefined, bytes: Uint8Array): Promise<boolean> {
    return this.#swapBytes(expected, bytes, false);
  }

  async backUpCorruption(bytes: Uint8Array): Promise<void> {
    await this.#runTransaction("readwrite", (store) => waitForResult(store.put(bytes, `${this.#key}.corrupt`)));
  }

  /**
   * A comparison inside the write needs this tab's JavaScript, so a frozen tab would block all others. Only a tab of
   * release 0.5.0 makes it necessary, because that release does not count its swaps.
   */
  async #swapBytes(expected: Uint8Array | undefined, bytes: Uint8Array, isUndo: boolean): Promise<boolean> {
    const { bytes: storedBytes, history } = await this.#readRecord();
    if (!hasBytes(storedBytes, expected)) {
      return false;
    }
    const isUncounted = isUndo || !hasBytes(history.checksum, storedBytes?.slice(-CHECKSUM_LENGTH));
    const uncountedSwapTime = isUncounted ? Date.now() : history.uncountedSwapTime;
    const comparesInWrite = Date.now() - uncountedSwapTime < OLD_TAB_LIFETIME_MS;
    const queueWrite = (store: IDBObjectStore) => {
      this.#claimSwapNumber(store, history.swapCount);
      const checksum = bytes.slice(-CHECKSUM_LENGTH);
      store.put({ swapCount: history.swapCount + 1, checksum, uncountedSwapTime } satisfies SwapHistory, [this.#key]);
      store.put(bytes, this.#key);
    };
    const startWrite = (store: IDBObjectStore) => {
      const read = store.get(this.#key);
      if (comparesInWrite) {
        read.addEventListener("success", () => hasBytes(read.result, expected) && queueWrite(store));
      } else {
        queueWrite(store);
      }
      return waitForResult(read);
    };
    let replacedBytes: unknown;
    try {
      replacedBytes = await this.#runTransaction("readwrite", startWrite, !comparesInWrite);
    } catch (error) {
      if ((await this.#readRecord()).history.swapCount === history.swapCount) {
        throw error;
      }
      return false;
    }
    const isExpected = hasBytes(replacedBytes, expected);
    if (comparesInWrite || isExpected) {
      return isExpected;
    }
    // The first swap of an old tab has followed the read.
    return !(replacedBytes instanceof Uint8Array && (await this.#swapBytes(bytes, replacedBytes, true)));
  }

  /**
   * Makes the database reject the transaction if another swap has used `swapNumber`. It has a key for each aligned range
   * of a power of two in the numbers of the earlier swaps, and a swap adds the keys of all ranges that contain its own.
   */
  #claimSwapNumber(store: IDBObjectStore, swapNumber: number): void {
    const getRangeIndex = (number: number, level: number) => Math.floor(number / 2 ** level);
    LEVELS.forEach((level) => store.add(true, [this.#key, level, getRangeIndex(swapNumber, level)]));
    store.delete(IDBKeyRange.bound([this.#key, 0], [this.#key, LEVELS.length]));
    for (const level of LEVELS.filter((bit) => getRangeIndex(swapNumber + 1, bit) % 2 === 1)) {
      store.put(true, [this.#key, level, getRangeIndex(swapNumber + 1, level) - 1]);
    }
  }

  async #readRecord(): Promise<{ bytes: Uint8Array | undefined; history: SwapHistory }> {
    const [bytes, history] = await this.#runTransaction("readonly", (store) =>
      Promise.all([waitForResult(store.get(this.#key)), waitForResult(store.get([this.#key]))]),
    );
    return { bytes, history: history ?? { swapCount: 0, uncountedSwapTime: -Infinity } };
  }

  /**
   * Resolves after the commit, with the result of `start`. Chromium can deliver a value of over 64 KiB after the commit.
   * No connection stays open, so none blocks a deletion or outlives the site's data.
   * `commitsAtOnce` requires that `start` queues all requests. An automatic commit waits for this tab's event loop.
   */
  async #runTransaction<Result>(
    mode: IDBTransactionMode,
    start: (store: IDBObjectStore) => Promise<Result>,
    commitsAtOnce = true,
  ): Promise<Result> {
    const opening = indexedDB.open(DATABASE_NAME, 1);
    opening.addEventListener("upgradeneeded", () => opening.result.createObjectStore(STORE_NAME));
    const database = await waitForResult(opening);
    return new Promise<Result>((resolve, reject) => {
      const transaction = database.transaction(STORE_NAME, mode, { durability: "strict" });
      const result = start(transaction.objectStore(STORE_NAME));
      // A failed request is reported only once the transaction has ended.
      result.catch(() => {});
      transaction.addEventListener("complete", () => resolve(result));
      transaction.addEventListener("abort", () => reject(transaction.error));
      if (commitsAtOnce) {
        transaction.commit();
      }
    }).finally(() => database.close());
  }
}
