# W77: a site's cookies blocked its entry

Found by a model that tested entries in browsers and wrote none of them.

**Symptom.** With 7,900 bytes of cookies, a page's wallet could not open the WebSocket. Case: `site_cookies_block_entry`.

**Cause.** The browser adds the cookies to the request, and the node accepted 8 KiB of headers.

**Fix.** It accepts 72 KiB. A request beyond 4 KiB counts toward the connection table's 32 MiB of buffered bytes, so a flood of long requests evicts its own. Removing the cookies in `deploy/nginx.conf` would have helped only that proxy.

**Tests.** `a_request_with_64_kib_of_cookies_opens_a_websocket`, `long_unfinished_requests_share_the_limit_on_buffered_bytes`.

**Cost.** None for a usual request. A proxy can still have a lower limit of its own.
