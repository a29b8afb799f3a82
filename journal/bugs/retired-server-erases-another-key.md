# A retired server erased its successor's key

An independent tester of the operator's tools, a model, found this.

A server was replaced by a new one on the same machine. The old key file was moved aside, and the new key was made at the usual path while the old process
still ran. When the map retired that process, it zeroed and removed whatever was at `key_file`. Nothing showed until the new server's next start, which failed.

The server now reads the file first. If that holds another key, it leaves it, and logs that its own key is yet to be erased.

Keeping the file open from the start, and erasing through that handle, was rejected. A new key that is copied over the old file has the same inode.

The test is `a_replaced_server_leaves_another_key_at_its_path_alone`, in `crates/quorate-replica/tests/server`. The fix costs nothing.
