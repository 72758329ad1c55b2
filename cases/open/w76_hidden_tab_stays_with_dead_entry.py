"""One of two WebSocket entries has stopped, so its port refuses connections. A wallet in a hidden tab of Chromium syncs and sends.

Chromium runs the timers of a hidden tab once a second. The wallet counts no link time for a timer that is over 100 ms late, and the hello to the
next entry is due in link time. A call that tries the dead entry first thus never tries the other one. Each call has its own client and a timeout of
20 s. The control in the same run makes the same calls while the tab is visible.

Expected: every call reaches the live entry.
"""
from wallet_lab import *

START_CALLS = """
const openClient = () => library.WalletClient.open(values[0], { storage: new library.IndexedDbStorage(crypto.randomUUID()) });
globalThis.run = (async () => {
  await new Promise((resolve) => setTimeout(resolve, 3000));
  const [visibility, options] = [document.visibilityState, { timeoutMs: 20000, isFirstAttempt: true }];
  const runCalls = (call) => Promise.all(Array.from({ length: 10 }, async () => call(await openClient())));
  const syncs = await runCalls(async (client) => { const result = await client.sync(options); return result.reason ?? result.status; });
  const sends = await runCalls(async (client) => (await client.send(encode(crypto.randomUUID()), options)).paymentStatus);
  await fetch(`http://127.0.0.1:8081/`, { mode: "no-cors" }).catch(() => {});
  return { visibility, syncs, sends };
})();
"""


def count_failures(is_hidden: bool) -> tuple[int, int]:
    has_ended.clear()
    browser.evaluate(tab, START_CALLS, devnet.network_text)
    if is_hidden:
        browser.select_tab(browser.run_command("/window/new", {"type": "tab"})["handle"])
        browser.run_command("/goog/cdp/execute", {"cmd": "Page.bringToFront", "params": {}})
    assert has_ended.wait(150), "the calls did not end within 150 s"
    result = browser.evaluate(tab, "return run;")
    print(result)
    assert result["visibility"] == ("hidden" if is_hidden else "visible"), f"the tab was {result['visibility']}"
    return sum(status != "verified" for status in result["syncs"]), sum(status != "pending" for status in result["sends"])


devnet, has_ended = Devnet("--nodes", 8, "--monitors", 3, "--entries", 2, "--websocket", "--mining-interval", "3s"), threading.Event()
start_tcp_server("127.0.0.1", 8081, lambda _: has_ended.set())
os.kill(devnet.list_nodes("entry")[0]["pid"], signal.SIGKILL)
# chromedriver disables throttling by default.
browser = Browser(devnet.network_text, removed_switches=["disable-background-timer-throttling", "disable-backgrounding-occluded-windows"])
tab = browser.open_tab()
assert count_failures(is_hidden=False) == (0, 0), "control: a call has failed in the visible tab"
sync_count, send_count = count_failures(is_hidden=True)
report_result(sync_count + send_count == 0, f"in a hidden tab with one of two entries dead, {sync_count} of 10 syncs and {send_count} of 10 sends failed")
