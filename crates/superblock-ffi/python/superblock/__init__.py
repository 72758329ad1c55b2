"""The superblock light client: a verified chain tip, and payments that are sent, confirmed and followed."""

from ._async import AsyncWalletClient as AsyncWalletClient
from ._blocking import Follower as Follower, WalletClient as WalletClient
from ._errors import WalletError as WalletError
from .superblock import (
    Block as Block,
    BlockCheck as BlockCheck,
    BlockId as BlockId,
    BlocksResult as BlocksResult,
    BlockStatus as BlockStatus,
    Cancellation as Cancellation,
    Confirmation as Confirmation,
    FollowListener as FollowListener,
    FollowUpdate as FollowUpdate,
    InternalError as InternalError,
    ListenerError as ListenerError,
    NetworkFailure as NetworkFailure,
    Payment as Payment,
    PaymentEvent as PaymentEvent,
    PaymentResult as PaymentResult,
    PaymentsResult as PaymentsResult,
    PaymentStatus as PaymentStatus,
    PeerSummary as PeerSummary,
    Phase as Phase,
    ProgressListener as ProgressListener,
    Refusal as Refusal,
    Reorg as Reorg,
    SendResult as SendResult,
    SendStatus as SendStatus,
    SentPayment as SentPayment,
    StoredTip as StoredTip,
    SyncProgress as SyncProgress,
    SyncResult as SyncResult,
    Undecided as Undecided,
    VerifiedTip as VerifiedTip,
    WalletOptions as WalletOptions,
    compute_transaction_id as compute_transaction_id,
)
