# W17: the example indexer exited on a truncated reply

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A node that stopped in mid-reply ended it. Case: `indexer_exits_on_truncated_reply`.

**Cause.** It caught `OSError`, but not the errors of the HTTP and JSON parsers.

**Fix.** It logs those too, and retries.

**Tests.** `test_truncated_reply_is_logged_and_retried`.

**Cost.** None.
