"""Declares the generated exception's variants, which type checkers cannot see."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:

    class WalletError(Exception):
        Cancelled: type["WalletError"]
        InvalidArgument: type["WalletError"]
        NetworkFile: type["WalletError"]
        StateFile: type["WalletError"]
        Listener: type["WalletError"]
        System: type["WalletError"]
else:
    from .superblock import WalletError as WalletError
