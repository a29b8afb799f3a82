# A failed scan looked finished to phpredis, and shifted its later replies

**Found by** an independent tester, a model.

## How it showed

Two of four servers were paused. phpredis 5.3.7's `hScan` returned `false` with its iterator at 0, as at the end of a scan. Each later call then got the reply before its own: `get(bob)` gave Ann's value, and `setnx` of a held lock gave true.
With no fault at all, a `SCAN` that went on at a second gateway did the same.

## Cause

For its four scans, phpredis reads one byte of the reply. If that is not `*`, it returns, and leaves the rest in the socket. Redis fails a scan only for a mistake in the call. The gateway also fails it in a stall, at a limit, and for a cursor that it does not know.

## Fix

An unnamed RESP2 caller is sent only those errors of a scan that Redis has too. For any other, the connection ends with no reply, which every library raises. The list names Redis's errors, so a new one of ours is safe by default.

| Option | Why it lost |
|---|---|
| Send the error, and then close | The later replies are right, but the scan still looks finished |
| An empty page, with a cursor that asks again | A loop would spin through an outage, and `while ($keys = scan())` ends on an empty page |
| Close on every error | A wrong type or a bad option would no longer get Redis's reply |

The tester ran about 100 other calls of phpredis against errors, and none shifted a reply. `EXEC` is in [its own entry](long-error-shifts-phpredis-replies.md).

## Test and cost

`a_failed_scan_closes_an_unnamed_connection_with_no_reply`, and the mutant `failed-scan-is-answered`.
The tester's script, changed to catch an exception of the scan, failed on 0.4.0, and passed three times in each of its two forms. With its retries off, phpredis must then be told to connect again.
Other unnamed callers, such as `redis-cli` without `-3`, lose their connection and must read the cause in the gateway's log.
