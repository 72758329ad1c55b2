"""Reads the Noise stream of a wallet by running both ends of the handshake with the private key of the test node."""

import hashlib
import hmac
import os
import struct
from contextlib import suppress

from nacl.bindings import (
    crypto_aead_chacha20poly1305_ietf_decrypt,
    crypto_aead_chacha20poly1305_ietf_encrypt,
    crypto_scalarmult,
    crypto_scalarmult_base,
)
from nacl.exceptions import CryptoError

PROTOCOL_NAME = b"Noise_NK_25519_ChaChaPoly_SHA256"
KEY_BYTES = 32
LENGTH_BYTES = 2
NONCE = struct.Struct("<4xQ")


def derive_keys(chaining_key: bytes, material: bytes) -> tuple[bytes, bytes]:
    secret = hmac.digest(chaining_key, material, "sha256")
    first = hmac.digest(secret, b"\1", "sha256")
    return first, hmac.digest(secret, first + b"\2", "sha256")


class Session:
    """One end of one handshake. A message's `index` counts those in its direction, and the first is the handshake's."""

    def __init__(self, genesis_hash: bytes, node_key: bytes) -> None:
        self._chaining_key = self._hash = PROTOCOL_NAME
        self._mix_hash(b"superblock\1" + genesis_hash)
        self._mix_hash(node_key)
        self._handshake_key = b""

    def _mix_hash(self, data: bytes) -> None:
        self._hash = hashlib.sha256(self._hash + data).digest()

    def mix_keys(self, ephemeral_key: bytes, private_key: bytes, public_key: bytes) -> None:
        """Starts a handshake message with `ephemeral_key`, whose shared secret is that of the other two keys."""
        self._mix_hash(ephemeral_key)
        secret = crypto_scalarmult(private_key, public_key)
        self._chaining_key, self._handshake_key = derive_keys(self._chaining_key, secret)

    def apply_cipher(self, data: bytes, is_request: bool, index: int, is_encrypting: bool) -> bytes:
        cipher = (
            crypto_aead_chacha20poly1305_ietf_encrypt if is_encrypting else crypto_aead_chacha20poly1305_ietf_decrypt
        )
        if index > 0:
            return cipher(data, b"", NONCE.pack(index - 1), derive_keys(self._chaining_key, b"")[not is_request])
        result = cipher(data, self._hash, NONCE.pack(0), self._handshake_key)
        self._mix_hash(result if is_encrypting else data)
        return result


class StreamDecryptor:
    """Decrypts the frames of one stream, and encrypts them again with the same lengths."""

    def __init__(self, genesis_hash: bytes, private_key: bytes) -> None:
        self._private_key, self._node_key = private_key, crypto_scalarmult_base(private_key)
        self._wallet_session, self._node_session = (Session(genesis_hash, self._node_key) for _ in range(2))
        self._ephemeral_private_key, self._wallet_key = os.urandom(KEY_BYTES), b""
        # By whether the direction is that of the requests.
        self._buffers, self._frame_counts = {True: b"", False: b""}, {True: 0, False: 0}

    def convert_bytes(self, data: bytes, is_request: bool) -> tuple[bytes, list[bytes]]:
        """Returns the frames that `data` completes, for the other end, and their messages.

        A frame that does not decrypt passes unchanged, and fails there too.
        """
        buffer, output, messages = self._buffers[is_request] + data, b"", []
        while len(buffer) >= (end := LENGTH_BYTES + int.from_bytes(buffer[:LENGTH_BYTES])):
            length, frame, buffer = buffer[:LENGTH_BYTES], buffer[LENGTH_BYTES:end], buffer[end:]
            with suppress(CryptoError, ValueError):
                frame, message = self._convert_frame(frame, is_request)
                messages.append(message)
            output += length + frame
        self._buffers[is_request] = buffer
        return output, messages

    def _convert_frame(self, frame: bytes, is_request: bool) -> tuple[bytes, bytes]:
        sessions = (self._wallet_session, self._node_session)
        (source, target), index, prefix = (
            sessions if is_request else sessions[::-1],
            self._frame_counts[is_request],
            b"",
        )
        self._frame_counts[is_request] += 1
        if index == 0:
            if len(frame) < KEY_BYTES:
                raise ValueError(f"a handshake message has {len(frame)} bytes, expected at least {KEY_BYTES}")
            sender_key, frame, own_key = frame[:KEY_BYTES], frame[KEY_BYTES:], self._ephemeral_private_key
            prefix, self._wallet_key = crypto_scalarmult_base(own_key), self._wallet_key or sender_key
            source.mix_keys(sender_key, self._private_key if is_request else own_key, sender_key)
            target.mix_keys(prefix, own_key, self._node_key if is_request else self._wallet_key)
        message = source.apply_cipher(frame, is_request, index, is_encrypting=False)
        return prefix + target.apply_cipher(message, is_request, index, is_encrypting=True), message
