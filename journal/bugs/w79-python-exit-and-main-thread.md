# W79: Python does not exit beside a follower, and calls fail after the main thread

Found by a model that tested the wallet and wrote none of it.

**Symptom.** A program stays alive while an asyncio follower waits. Once the main thread has returned, each asynchronous sync raises `WalletError.System`.

**Cause.** Each call ran on a `ThreadPoolExecutor`. The interpreter joins those before any exit handler, and they refuse work after the main thread.

**Fix.** Each call has a daemon thread. An exit handler cancels the running calls and joins them, so a send is still stored.

**Test.** `test_asynchronous_call_neither_delays_the_exit_nor_needs_the_main_thread`.

**Cost.** An exit no longer waits for the upload of a send that nothing awaits. The next sync resends it.
