"""A JavaScript send is aborted while its write takes 1.5 s. The write succeeds, but the next result has `stateRecovery`.

Controls: the same write without the abort, and an abort during a write of 0.5 s.
Expected (docs/wallet.md): `state_recovery` only after a loss, or if the cancelled send cannot be stored.
"""
from wallet_lab import *

WALLET = """
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { WalletClient } from "superblock";
async function getRecovery(writeMs, isAborted) {
  let [stored, delayMs] = [undefined, 0];
  const storage = { name: "memory", load: async () => stored, backUpCorruption: async () => {},
    compareAndSwap: async (_, bytes) => { const copy = Buffer.from(bytes); await sleep(delayMs); stored = copy; return true; } };
  const client = await WalletClient.open(readFileSync(process.argv[2], "utf8"), { storage });
  await client.sync();
  delayMs = writeMs;
  await client.send(new TextEncoder().encode(`pay ${Math.random()}`), isAborted ? { signal: AbortSignal.timeout(100) } : {}).catch(() => {});
  delayMs = 0;
  await sleep(2000);
  if ((await client.listSends()).length !== 1) throw new Error("the send is not stored");
  return (await client.sync()).stateRecovery ?? null;
}
console.log(JSON.stringify(await Promise.all([[1500, false], [500, true], [1500, true], [1500, true], [1500, true]].map((row) => getRecovery(...row)))));
"""
devnet = Devnet("--nodes", 8, "--entries", 1, "--websocket")
recoveries = run_node_script(WALLET, devnet.network_file)
assert not any(recoveries[:2]), "control: a result has stateRecovery"
report_result(not any(recoveries), f"stateRecovery after a stored send: {recoveries[2:]}")
