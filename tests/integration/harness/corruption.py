"""Silent corruption of the files of a running worker."""

import os
from contextlib import suppress

# Less than the size of any checksummed block.
STRIDE_BYTES = 4093


def corrupt_file(path, offset=0):
    """Overwrites a few bytes of each block from `offset` on. Returns False if the file is gone or has no such block."""
    with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
        offsets = range(offset, os.fstat(file.fileno()).st_size - STRIDE_BYTES, STRIDE_BYTES)
        for block_offset in offsets:
            os.pwrite(file.fileno(), b"corrupt", block_offset)
        return bool(offsets)
    return False


def corrupt_runs(cluster, node_index):
    """Returns whether the worker had a run on disk."""
    return any([corrupt_file(path) for path in cluster.list_scratch_files(node_index)])
