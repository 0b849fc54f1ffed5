"""The block checksums of docs/storage-format.md."""

import zlib

import crc32c


def compute_block_checksum(block):
    return zlib.crc32(block) ^ crc32c.crc32c(block)
