"""An asyncio first attempt ends with `not_sent`, and its task is cancelled before the event loop has seen that. `wait_for` discards the result.

The event loop is busy for 0.5 s, during which the send's timeout of 0.3 s ends. Control: a timeout of 5 s, so that the call still runs.
Expected (docs/wallet.md): "A cancelled send is stored. If it cannot be, the next result has `state_recovery`."
"""
from lab import *

import asyncio

from superblock import AsyncWalletClient, WalletClient

generate_history(block_count=2000)
node = Node(0)
network_file = write_network_file([f"{node.key}@127.0.0.1:7499"])
silent_peer = socket.create_server(("127.0.0.1", 7499))


async def is_lost_silently(timeout_ms: int) -> bool:
    client = WalletClient(network_file, f"{next(COUNTER)}.state")
    send = AsyncWalletClient(client).send(b"pay 5", timeout_ms, is_first_attempt=True)
    task = asyncio.create_task(asyncio.wait_for(asyncio.gather(send, asyncio.sleep(0)), 0.4))
    await asyncio.sleep(0.1)
    time.sleep(0.5)
    await asyncio.wait([task])
    assert isinstance(task.exception(), asyncio.TimeoutError), "the app received a result"
    return not (client.list_sends() or client.sync(300).state_recovery)


assert not asyncio.run(is_lost_silently(5000)), "control: the cancelled send was lost"
lost_count = sum(asyncio.run(is_lost_silently(300)) for _ in range(3))
report_result(lost_count == 0, f"{lost_count} of 3 cancelled sends were neither stored nor reported")
