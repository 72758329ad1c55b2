"""Takes back the results that a cancellation discards."""

from contextlib import suppress

from ._errors import WalletError
from .superblock import Cancellation, SendResult, SendStatus, WalletClient


def store_send(client: WalletClient, transaction: bytes, timeout_ms: int) -> None:
    """Stores `transaction` without transmitting it."""
    cancellation = Cancellation()
    cancellation.cancel()
    with suppress(WalletError):
        WalletClient.send(client, transaction, timeout_ms, cancellation)


def restore_send(client: WalletClient, transaction: bytes, timeout_ms: int, result: SendResult) -> None:
    """A cancelled send must stay stored, also if the call had just discarded it."""
    if result.status == SendStatus.NOT_SENT:
        with suppress(WalletError):
            client.restore_send(transaction, timeout_ms)
    if result.state_recovery:
        client.restore_state_recovery(result.state_recovery)
