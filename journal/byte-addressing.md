# Storage addresses bytes

**Problem.** Files, replicas, the peer protocol, parity and repair counted records. A compressed file has a size that does not follow from its record
count, and its parity units end inside records. Four places already read a file "as records of one byte" to get around that.

## Where a file's size is kept

| Option | Verdict |
| --- | --- |
| A size in every `DataFile`, filled in when an old manifest is loaded | The plan at first. Every producer of a `DataFile` would have to set it: imports, puts by foreign clients, sorts that an earlier release began, the simulation. One that forgets gives a file of zero bytes, and a client can state two sizes that disagree. Not built |
| A size only in a compressed file, and `get_stored_size()` for all | Chosen. No manifest is converted, plain ones keep version 3 and their bytes in the catalog, and no size is stored twice |

For the same reason the size of a parity unit is still `parity_unit_record_count` times the record size. Nothing needs units of other sizes: a unit
only has to be free to start inside a record. Parity files and key indexes keep their padding.

## Two layers of readers

`PartitionReader` had the failover, the read-ahead and the rebuilding, all in records. They are now in `ExtentReader`, which takes byte ranges and can be
given more while it reads. Copies, repairs and scrubs use it directly, and never decode. `PartitionReader` only maps records to ranges.

`ReadFileRequest` has an offset and a size. It keeps the record size for one purpose: the holder checks the terminators of an imported file's lines.

The alternative was to decode on the holder, and leave the protocol in records. Rebuilding would still have needed a decoder in the reader, and
downloads would have crossed the network plain.
