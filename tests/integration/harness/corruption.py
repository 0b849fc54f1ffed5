"""Silent corruption of the files of a running worker."""

import mmap
import os
import struct
from contextlib import ExitStack, suppress
from pathlib import Path

from harness.stored_files import list_locations

# Less than the size of any checksummed block.
STRIDE_BYTES = 4093
# Record count, compressed size, encoding and format version; see docs/run-format.md.
RUN_PAGE_TRAILER = struct.Struct("<16x2IB2xB4x")
PAGE_SIZES = range(4096, 1 << 20, 4096)
MAX_RECORD_COUNT = 1 << 20


def corrupt_file(path, offset=0):
    """Overwrites a few bytes of each block from `offset` on. Returns False if the file is gone or has no such block."""
    with suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
        offsets = range(offset, os.fstat(file.fileno()).st_size - STRIDE_BYTES, STRIDE_BYTES)
        for block_offset in offsets:
            os.pwrite(file.fileno(), b"corrupt", block_offset)
        return bool(offsets)
    return False


def flip_byte(path, offset):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def is_run_file(path):
    """Tells runs from replicas that are being written, which have no name either."""
    with suppress(FileNotFoundError, struct.error), open(path, "rb") as file:
        data = file.read(PAGE_SIZES.stop)
        for page_size in PAGE_SIZES:
            offset = page_size - RUN_PAGE_TRAILER.size
            record_count, size, encoding, version = RUN_PAGE_TRAILER.unpack_from(data, offset)
            if version == 2 and encoding <= 2 and 0 < record_count < MAX_RECORD_COUNT and size < page_size:
                return True
    return False


def corrupt_run(descriptor_path):
    """The worker may reuse its descriptor at any time, so the file is opened only once through `descriptor_path`."""
    with suppress(FileNotFoundError), ExitStack() as teardown:
        descriptor = os.open(descriptor_path, os.O_PATH)
        teardown.callback(os.close, descriptor)
        path = f"/proc/self/fd/{descriptor}"
        return os.path.isfile(path) and is_run_file(path) and corrupt_file(path)
    return False


def corrupt_runs(cluster, node_index):
    """Returns whether the worker had a run on disk."""
    return any([corrupt_run(path) for path in cluster.list_scratch_files(node_index)])


def create_mapped_file(path, data):
    """On a tmpfs, later writes to the returned mapping change no timestamp of the file."""
    with open(path, "w+b") as file:
        file.truncate(len(data))
        mapping = mmap.mmap(file.fileno(), len(data))
    mapping[:] = data
    return mapping


def put_with_read_only_bad_block(cluster, image, records):
    """Puts the dataset "data", corrupts its first replica, which must lie on `image`, and makes that read-only."""
    cluster.put_bytes("data", records)
    path = Path(list_locations(cluster)[0][0]["path"])
    assert image.mount_point in path.parents
    flip_byte(path, 7)
    image.remount_read_only()
