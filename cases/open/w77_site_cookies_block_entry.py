"""A wallet page and its wss:// entry, behind deploy/nginx.conf, are on one site. The site has 7,900 bytes of cookies, which
Chromium adds to the WebSocket request. nginx accepts that request and forwards the Cookie header, which the node does not use.

Expected: the wallet verifies a tip, as it does without cookies.
Control (runs first, or alone with WITHOUT_TRIGGER=1): the cookies have 3,000 bytes.
"""
from browser import *
from control import *
from lab import *
from roles import *

COOKIE_BYTE_COUNT = 7900 if HAS_TRIGGER else 3000

run_control()
start_entry(11, start_websocket_network("wss://127.0.0.1:8443/superblock"))
start_page_server(8444, create_tls_context())
start_nginx([9411])
wait_for_attestation()
tab = Tab(Browser("--ignore-certificate-errors"), NETWORK_FILE, "https://127.0.0.1:8444")
tab.open_client()
tab.run_script(f"for (const index of [0, 1, 2, 3]) document.cookie = `session${{index}}=` + 'x'.repeat({COOKIE_BYTE_COUNT} / 4)")
outcome = tab.run_script("return measureCall(() => client.sync({ timeoutMs: 10_000 }))")
wait_until(Path("access.log").read_text, 2)
report_result(outcome["result"]["status"] == "verified",
              f"with {COOKIE_BYTE_COUNT} bytes of cookies, the sync is {describe_outcome(outcome)}; "
              f"nginx logged the statuses and upstreams {sorted(set(Path('access.log').read_text().splitlines()))}")
