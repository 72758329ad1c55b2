"""Orders a withdrawal after the asynchronous sends that have started, whose threads can write later."""

from collections.abc import Iterator
from contextlib import contextmanager

from .superblock import Cancellation, WalletClient, compute_transaction_id

# The client and transaction id of each send. There is no lock, because a forked child could inherit it locked.
running_sends: dict[Cancellation, tuple[WalletClient, str]] = {}


@contextmanager
def register_send(client: WalletClient, transaction: bytes) -> Iterator[Cancellation]:
    """Yields the cancellation that the send of `transaction` must use."""
    cancellation = Cancellation()
    try:
        running_sends[cancellation] = (client, compute_transaction_id(transaction))
        yield cancellation
    finally:
        running_sends.pop(cancellation, None)


def preserve_withdrawal(client: WalletClient, transaction_id: str) -> None:
    """Keeps the running sends of `transaction_id` on `client` from undoing a withdrawal. Call it before the write."""
    for cancellation, (sender, sent_id) in running_sends.copy().items():
        if sender is client and sent_id == transaction_id.lower():
            cancellation.preserve_withdrawal()
