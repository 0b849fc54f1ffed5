"""The rate at which parallel processes copy or read files, which is the limit of a job on tmpfs."""

import os
import time
from multiprocessing import Pool
from pathlib import Path

# It stays in a core's L2 cache between the read and the write.
BLOCK_BYTES = 256 * 1024


def copy_share(paths: list[Path], share_index: int, share_count: int, output_path: Path | None, flags: int) -> None:
    """Copies one of share_count equal parts of each file. Without an output_path it only reads."""
    block = memoryview(bytearray(BLOCK_BYTES))
    with open(output_path or os.devnull, "wb", buffering=0) as output:
        for path in paths:
            with open(os.open(path, flags), "rb", buffering=0) as source:
                size = path.stat().st_size
                offset, end = size * share_index // share_count, size * (share_index + 1) // share_count
                while offset < end:
                    count = os.preadv(source.fileno(), [block[: end - offset]], offset)
                    if count == 0 or (output_path and output.write(block[:count]) != count):
                        raise OSError(f"short transfer at offset={offset} of {path}")
                    offset += count


def measure_copy_seconds(paths: list[Path], process_count: int, output_directory: Path | None = None,
                         flags: int = os.O_RDONLY) -> float:
    """Each process writes its own file, because tmpfs serializes the writes to one. They are deleted afterwards."""
    outputs = [output_directory / f"copy-{index}" if output_directory else None for index in range(process_count)]
    with Pool(process_count) as pool:
        start_time = time.monotonic()
        shares = [(paths, index, process_count, outputs[index], flags) for index in range(process_count)]
        pool.starmap(copy_share, shares, 1)
        seconds = time.monotonic() - start_time
        pool.map(os.unlink, filter(None, outputs), 1)
    return seconds
