// The entry point for Node, which cannot fetch a file, and has no WebSocket before version 22.

import { readFile } from "node:fs/promises";
import NodeWebSocket from "ws";
import { runtime } from "./host.js";

/** `MAXIMUM_WEBSOCKET_MESSAGE_BYTES`. A browser buffers a longer message before the module can refuse it. */
const MAXIMUM_MESSAGE_BYTES = 4096;

runtime.loadModule = () => readFile(new URL("./superblock_bg.wasm", import.meta.url));
runtime.createWebSocket = (url) => {
  const socket = new NodeWebSocket(url, { maxPayload: MAXIMUM_MESSAGE_BYTES, perMessageDeflate: false });
  // An entry that ignores the closing handshake would keep the process alive for 30 s.
  socket.close = () => socket.terminate();
  return socket as unknown as WebSocket;
};

export * from "./index.js";
