"""Tests of the asyncio calls against a real devnet."""

import asyncio
import threading
from pathlib import Path

import pytest
from superblock import (
    AsyncWalletClient,
    BlockId,
    BlockStatus,
    Follower,
    PaymentStatus,
    WalletClient,
    compute_transaction_id,
)
from support import TIMEOUT_SECONDS, Devnet, wait_until


def test_payment_is_sent_followed_and_confirmed(mining_devnet: Devnet, state_path: str) -> None:
    async def check_calls(wallet: AsyncWalletClient) -> None:
        sent = await wallet.send(b"pay 5")
        assert (sent.id, sent.accepted_peer_count, sent.refusals) == (compute_transaction_id(b"pay 5"), 1, [])

        follower = Follower(wallet.client, interval_ms=100)
        follower.watch_payment(sent.id)
        (event,) = await anext(update.events async for update in follower if update.events)
        assert (event.id, event.kind) == (sent.id, "confirmed")
        assert sent.id in mining_devnet.request_json(f"/v1/blocks/{event.block.hash}")["transactions"]

        synced, single, many, checked = await asyncio.gather(
            wallet.sync(),
            wallet.confirm(sent.id),
            wallet.confirm_many(["00" * 32, sent.id]),
            wallet.check_blocks([event.block, BlockId(height=1, hash=event.block.hash)]),
        )
        assert synced.verified and synced.verified.tip.height >= event.block.height
        assert single.confirmation and single.confirmation.block.hash == event.block.hash
        assert [payment.status for payment in many.payments] == [PaymentStatus.NOT_FOUND, PaymentStatus.CONFIRMED]
        assert [block.status for block in checked.blocks] == [BlockStatus.ON_CHAIN, BlockStatus.ORPHANED]

    client = WalletClient.from_network_bytes(Path(mining_devnet.network_path).read_bytes(), state_path)
    asyncio.run(asyncio.wait_for(check_calls(AsyncWalletClient(client)), TIMEOUT_SECONDS))


def test_cancelled_task_ends_a_waiting_follower(devnet: Devnet, state_path: str) -> None:
    async def cancel_second_wait(follower: Follower) -> None:
        updates = aiter(follower)
        await anext(updates)
        await asyncio.wait_for(anext(updates), 0.2)

    with pytest.raises(asyncio.TimeoutError):
        asyncio.run(cancel_second_wait(Follower(WalletClient(devnet.network_path, state_path), interval_ms=86_400_000)))
    wait_until(lambda: not any(thread.name.startswith("superblock") for thread in threading.enumerate()))
