"""The encodings of the sections "Segments" and "Proof files"."""

from dataclasses import dataclass

from .consensus import InvalidProofError, Network

MAGIC_AND_VERSION = b"SBPF\x01"
MAXIMUM_FILE_BYTES = 2**20


@dataclass(frozen=True)
class Record:
    """A header relative to the previous one. With tag 0 the gaps are implied, and `work_gap` is unused."""

    tag: int
    height_gap: int
    time_gap: int
    work_gap: int
    timestamp_step: int
    nonce: int
    witness: bytes


def encode_varint(value: int, is_padded: bool = False) -> bytes:
    if value < 0x80 and not is_padded:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7, is_padded and value >= 0x80)


class Reader:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        if self.offset + length > len(self._data):
            raise InvalidProofError("encoding", f"{length} bytes at offset {self.offset} exceed the input")
        self.offset += length
        return self._data[self.offset - length : self.offset]

    def read_varint(self, bit_count: int) -> int:
        value = 0
        for shift in range(0, bit_count, 7):
            (byte,) = self.read_bytes(1)
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and (byte or not shift) and value < 2**bit_count:
                return value
            if byte < 0x80:
                break
        raise InvalidProofError("encoding", f"the v{bit_count} before offset {self.offset} is padded or too large")

    def get_bytes_since(self, start: int) -> bytes:
        return self._data[start : self.offset]

    def check_end(self) -> None:
        if self.offset < len(self._data):
            raise InvalidProofError("encoding", f"{len(self._data) - self.offset} trailing bytes")

    def read_record(self) -> Record:
        (tag,) = self.read_bytes(1)
        height_gap, time_gap, work_gap = map(self.read_varint, (64, 64, 128)) if tag else (1, 0, 0)
        timestamp_step, nonce = self.read_varint(64), self.read_varint(64)
        return Record(tag, height_gap, time_gap, work_gap, timestamp_step, nonce, self.read_bytes(32))


def decode_file(network: Network, data: bytes) -> list[Record]:
    """Returns the records, oldest first, after checks 1 to 3 of "Proof files"."""
    if len(data) > MAXIMUM_FILE_BYTES:
        raise InvalidProofError("size", f"{len(data)} bytes exceed {MAXIMUM_FILE_BYTES}")
    reader = Reader(data)
    if (prefix := reader.read_bytes(len(MAGIC_AND_VERSION))) != MAGIC_AND_VERSION:
        raise InvalidProofError("encoding", f"the magic and version are {prefix!r}, expected {MAGIC_AND_VERSION!r}")
    if (genesis_hash := reader.read_bytes(32)) != network.genesis_hash:
        raise InvalidProofError("network", f"genesis is {genesis_hash.hex()}, expected {network.genesis_hash.hex()}")
    anchor = [reader.read_varint(bit_count) for bit_count in (64, 64, 64, 128)]
    if anchor != [0, 0, network.genesis_timestamp, 0]:
        raise InvalidProofError("anchor", f"interlink length, height, timestamp and work {anchor} are not genesis's")
    header_count = reader.read_varint(32)
    body = Reader(reader.read_bytes(reader.read_varint(64)))
    reader.check_end()
    records = [body.read_record() for _ in range(header_count)]
    body.check_end()
    return records
