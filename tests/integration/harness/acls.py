"""POSIX access control lists, in the format of their extended attributes."""

import os
import struct

ACCESS_ACL = "system.posix_acl_access"
DEFAULT_ACL = "system.posix_acl_default"


def make_acl(user_id, owner_bits=6, user_bits=4):
    """Returns an ACL that admits only the owner and `user_id`."""
    # Tag, permissions and ID of the owner, the user, the group, the mask and all others.
    entries = [(0x01, owner_bits, -1), (0x02, user_bits, user_id), (0x04, 0, -1), (0x10, user_bits, -1), (0x20, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def read_acl(path):
    return os.getxattr(path, ACCESS_ACL) if ACCESS_ACL in os.listxattr(path) else None
