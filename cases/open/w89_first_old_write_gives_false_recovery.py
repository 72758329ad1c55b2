"""Old and new tabs make their first writes to an empty IndexedDB state at the same time.

Controls: four new tabs, and a state that an old tab has written before. Expected: no `stateRecovery`, and no lost send or withdrawal.
"""
from wallet_lab import *

WORKLOAD = """
globalThis.outcome = (async () => {
  const [recoveries, kept, withdrawn, errors] = [[], [], [], []];
  await new Promise((resolve) => setTimeout(resolve, values[1] - Date.now()));
  for (let index = 0; index < 4; index++) {
    await new Promise((resolve) => setTimeout(resolve, Math.random() * 15));
    try {
      const client = await openClient();
      const result = await client.send(encode(`pay ${index} from ${values[0]}`), { timeoutMs: 0 });
      if (result.stateRecovery) recoveries.push(result.stateRecovery);
      if (result.saveError) errors.push(result.saveError);
      else if (index % 2) { await client.withdrawSend(result.id); withdrawn.push(result.id); }
      else kept.push(result.id);
    } catch (error) { errors.push(String(error)); }
  }
  return { recoveries, kept, withdrawn, errors };
})();
"""
devnet = Devnet("--nodes", 8, "--entries", 1, "--websocket", "--mining-interval", "300ms")
browser = Browser(devnet.network_text)
shutil.copytree(os.environ["OLD_WEB_PACKAGE"], "old")
tabs = [browser.open_tab() for _ in range(4)]


def count_defects(paths: list[str], has_old_write: bool = False) -> int:
    key = f"state-{next(COUNTER)}"
    for tab, path in zip(tabs, paths):
        browser.evaluate(tab, """const module = await import(values[0]);
            globalThis.openClient = () => module.WalletClient.open(values[1], { storage: new module.IndexedDbStorage(values[2]) });""", path, devnet.network_text, key)
    if has_old_write:
        browser.evaluate(tabs[1], "await (await openClient()).send(encode('first'), { timeoutMs: 0 })")
    start_ms = time.time() * 1000 + 500
    for index, tab in enumerate(tabs):
        browser.evaluate(tab, WORKLOAD, f"{key} {index}", start_ms)
    outcomes = [browser.evaluate(tab, "return await outcome") for tab in tabs]
    recoveries, kept, withdrawn, errors = ([item for outcome in outcomes for item in outcome[name]] for name in ("recoveries", "kept", "withdrawn", "errors"))
    stored = browser.evaluate(tabs[0], """const fresh = await library.WalletClient.open(values[0], { storage: new library.IndexedDbStorage(values[1]) });
        return (await fresh.listSends()).map((send) => send.id)""", devnet.network_text, key)
    counts = {"mined withdrawn sends": sum(devnet.find_block(transaction_id) is not None for transaction_id in withdrawn),
              "false stateRecovery": len(recoveries), "lost sends": len({*kept} - {*stored}), "revived sends": len({*withdrawn} & {*stored})}
    print(f"{paths.count(OLD)} old tabs, {len(withdrawn)} withdrawals:", counts, "errors:", errors[:2], flush=True)
    return sum(counts.values())


NEW, OLD = "/node_modules/superblock/index.js", "/old/index.js"
assert not any(count_defects([NEW] * 4) + count_defects([NEW, OLD] * 2, True) for _ in range(20)), "control: a run has a defect"
counts = [count_defects([NEW, OLD] * 2) for _ in range(40)]
report_result(not any(counts), f"defects in 40 runs with old and new tabs: {counts}")
