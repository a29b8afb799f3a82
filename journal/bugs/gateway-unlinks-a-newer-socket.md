# A stopping gateway removed a newer gateway's socket

An independent tester of stock clients, a model, found it in 0.2.0. A new gateway's socket was renamed over the old one's path, and the old gateway was stopped. Nobody could then connect, while `/readyz` said that all was well.

A listener removed whatever was at its path. It now notes its file's device and inode, and removes only that file. No other file can take the inode while the socket is open.

Never removing the file was rejected: a start would still work, but clients and scripts could no longer tell a stopped gateway by its path. A rename in the microseconds between the check and the removal is not covered.

`a_listener_leaves_a_newer_ones_socket_at_its_path` failed before the fix, which costs nothing.
