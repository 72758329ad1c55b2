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

function hasBytes(value: unknown, expected: Uint8Array | undefined): boolean {
  if (!(value instanceof Uint8Array) || expected === undefined) {
    return value === expected;
  }
  return value.length === expected.length && value.every((byte, index) => byte === expected[index]);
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

  /**
   * A comparison inside the write would need this tab's JavaScript, so a frozen tab would block all others. Instead the
   * database rejects the write if another has followed the read. It has a key for each aligned range of a power of two
   * in the numbers of the earlier swaps, and a swap adds the keys of all ranges that contain its own number.
   */
  async compareAndSwap(expected: Uint8Array | undefined, bytes: Uint8Array): Promise<boolean> {
    const { bytes: storedBytes, swapCount } = await this.#readRecord();
    if (!hasBytes(storedBytes, expected)) {
      return false;
    }
    const getRangeIndex = (number: number, level: number) => Math.floor(number / 2 ** level);
    let replaced: IDBRequest;
    try {
      replaced = await this.#runTransaction("readwrite", (store) => {
        const read = store.get(this.#key);
        LEVELS.forEach((level) => store.add(true, [this.#key, level, getRangeIndex(swapCount, level)]));
        store.delete(IDBKeyRange.bound([this.#key, 0], [this.#key, LEVELS.length]));
        for (const level of LEVELS.filter((bit) => getRangeIndex(swapCount + 1, bit) % 2 === 1)) {
          store.put(true, [this.#key, level, getRangeIndex(swapCount + 1, level) - 1]);
        }
        store.put(swapCount + 1, [this.#key]);
        store.put(bytes, this.#key);
        return read;
      });
    } catch (error) {
      if ((await this.#readRecord()).swapCount === swapCount) {
        throw error;
      }
      return false;
    }
    // A tab of release 0.5.0 does not count its swaps, so this one may have to undo its own.
    if (replaced.result instanceof Uint8Array && !hasBytes(replaced.result, expected)) {
      return !(await this.compareAndSwap(bytes, replaced.result));
    }
    return true;
  }

  async backUpCorruption(bytes: Uint8Array): Promise<void> {
    await this.#runTransaction("readwrite", (store) => store.put(bytes, `${this.#key}.corrupt`));
  }

  async #readRecord(): Promise<{ bytes: Uint8Array | undefined; swapCount: number }> {
    const [bytes, count] = await this.#runTransaction(
      "readonly",
      (store) => [store.get(this.#key), store.get([this.#key])] as const,
    );
    return { bytes: bytes.result, swapCount: count.result ?? 0 };
  }

  /** Resolves after the commit. No connection stays open, so none blocks a deletion or outlives the site's data. */
  #runTransaction<Requests>(mode: IDBTransactionMode, start: (store: IDBObjectStore) => Requests): Promise<Requests> {
    const opening = new Promise<IDBDatabase>((resolve, reject) => {
      const request = indexedDB.open(DATABASE_NAME, 1);
      request.addEventListener("upgradeneeded", () => request.result.createObjectStore(STORE_NAME));
      request.addEventListener("success", () => resolve(request.result));
      request.addEventListener("error", () => reject(request.error));
    });
    return opening.then((database) =>
      new Promise<Requests>((resolve, reject) => {
        const transaction = database.transaction(STORE_NAME, mode, { durability: "strict" });
        const requests = start(transaction.objectStore(STORE_NAME));
        transaction.addEventListener("complete", () => resolve(requests));
        transaction.addEventListener("abort", () => reject(transaction.error));
        // An automatic commit would wait for this tab's event loop.
        transaction.commit();
      }).finally(() => database.close()),
    );
  }
}
