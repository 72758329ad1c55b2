// The entry point for Node, which cannot fetch a file, and has no WebSocket before version 22.

import dns from "node:dns";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { type Socket, connect, isIP } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";
import { promisify } from "node:util";
import NodeWebSocket from "ws";
import { runtime } from "./host.js";

/** `MAXIMUM_WEBSOCKET_MESSAGE_BYTES`. A browser buffers a longer message before the module can refuse it. */
const MAXIMUM_MESSAGE_BYTES = 4096;
/** The delay before a connect to the next address of a name. */
const CONNECT_DELAY_MS = 250;

/** Node's own selection aborts each connect but the last after that delay, so it never reaches a distant first address. */
async function connectToAnyAddress(host: string, port: number, signal: AbortSignal): Promise<Socket> {
  const [sockets, connects] = [[] as Socket[], [] as Promise<Socket>[]];
  let winner: Socket | undefined;
  try {
    for (const { address } of await promisify(dns.lookup)(host, { all: true })) {
      signal.throwIfAborted();
      const socket = connect({ host: address, port, signal }).on("error", () => {});
      const connection = once(socket, "connect").then(() => socket);
      sockets.push(socket);
      connects.push(connection);
      const delay = sleep(CONNECT_DELAY_MS, undefined, { ref: false });
      if ((winner = await Promise.race([Promise.any(connects), connection, delay]).catch(() => undefined))) {
        break;
      }
    }
    return (winner ??= await Promise.any(connects));
  } finally {
    sockets.filter((socket) => socket !== winner).forEach((socket) => socket.destroy());
  }
}

runtime.loadModule = () => readFile(new URL("./superblock_bg.wasm", import.meta.url));
runtime.createWebSocket = (url) => {
  const controller = new AbortController();
  const createConnection = (
    { host, port }: { host: string; port: number },
    onResult: (error: unknown, stream?: Socket) => void,
  ) => {
    const servername = isIP(host) ? undefined : host;
    connectToAnyAddress(host, Number(port), controller.signal)
      .then((stream) => (url.startsWith("wss:") ? tls.connect({ socket: stream, host, servername }) : stream))
      .then((stream) => onResult(null, stream), onResult);
  };
  const socket = new NodeWebSocket(url, {
    maxPayload: MAXIMUM_MESSAGE_BYTES,
    perMessageDeflate: false,
    createConnection: createConnection as never,
  });
  // An entry that ignores the closing handshake would keep the process alive for 30 s.
  socket.close = () => {
    socket.terminate();
    controller.abort();
  };
  return socket as unknown as WebSocket;
};

export * from "./index.js";
