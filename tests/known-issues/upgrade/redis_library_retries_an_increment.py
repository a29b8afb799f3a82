"""A Redis library whose retries are on applies an increment twice.

Trigger: redis-py may retry once, and the connection is lost with the reply to its first INCR.
--control turns retries off, as docs/redis-clients.md says.
"""

from lib_upgrade import *


def lose_first_increments_reply(listener, port):
    """Relays one connection after another, in which each request has one reply."""
    is_first = True
    while True:
        with listener.accept()[0] as near, socket.create_connection(("127.0.0.1", port)) as far:
            while request := near.recv(1 << 16):
                far.sendall(request)
                reply = far.recv(1 << 16)
                if is_first and b"INCR" in request:
                    is_first = False
                    break
                near.sendall(reply)


def test():
    # Without the library the set-up fails, which must not pass for the bug.
    import redis
    from redis.backoff import NoBackoff
    from redis.retry import Retry

    with Cluster() as c:
        link = c.gateway(c.issue("app"))
        link.insist("SET", "visits", 0)
        listener = socket.create_server(("127.0.0.1", 0))
        relay = {"target": lose_first_increments_reply, "args": (listener, link.port)}
        threading.Thread(**relay, daemon=True).start()
        store = redis.Redis(
            *listener.getsockname(),
            protocol=2,
            retry=Retry(NoBackoff(), 0 if CONTROL else 1),
            retry_on_error=[redis.ConnectionError],
            socket_timeout=30,
        )
        try:
            store.incr("visits")
        except redis.ConnectionError as error:
            print("the caller is told:", error)
        visits = link.insist("GET", "visits")
        need(visits != b"0", "no increment was applied")
        return visits != b"1", f"one call of incr() left {visits.decode()}"


main(test)
