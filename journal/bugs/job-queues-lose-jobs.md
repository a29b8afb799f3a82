# Celery and Dramatiq lost or repeated jobs once a few hundred waited (open past 1 MiB)

**Found by** two independent testers, both models, in 0.5.0. It needs no fault. Celery's worker exited and lost a job at about 250 scheduled jobs, or with 64 threads. Dramatiq dropped 323 of 600 retries, refused its 900th waiting job, and could not acknowledge 900 delayed ones.

**Cause.** Both keep all jobs in one hash, and change it in a transaction or script. Those could write 256 KiB, which counted the whole hash. Each refusal was true, but it came after the library had taken the job.

**Fix.** [The limit](../transaction-limit.md) now counts only growth, so each hash can reach 1 MiB, and nothing that shrinks it is refused. That moves the loss to about a thousand jobs. The manual's recipes then avoid it:

| Library | The recipe | At its limit |
|---|---|---|
| Celery | Each job that a worker has taken gets a key of its own. Only their index is shared, which has room for over 20,000 | Workers look once a second, and take no job while the index has 10,000 |
| Dramatiq | If a worker can't store a retry or end a delay, the acknowledgement gives the job back to its queue | The producer gets an error. A refused retry runs again with no delay, and does not count as a try |

| Rejected | Why |
|---|---|
| Page large hashes and sets, as lists are | It is the only cure for the stock brokers, but a new feature with a new stored form |
| Celery: keep the hash, and stop at half of it | Five hundred scheduled jobs would hold up all others |
| Celery: push a refused job back | The same limit, and the worker would take that job again at once |
| Dramatiq: a key for each job | A fetch would use undeclared keys whose names change with every other worker's fetch |
| Dramatiq: refuse producers early, to leave room | A retry carries its traceback, so no reserve is sure to be enough |
| Dramatiq: wait until the retry fits | Once both hashes are full, workers wait for the delay queue and that waits for them |
| Dramatiq: give the job back at once, and not at its acknowledgement | Another thread can fetch it in between, and the acknowledgement then deletes it |

**What is still open.** The stock brokers lose jobs once a hash is full, and so does the Dramatiq recipe of 0.5.0. With the recipe, Celery still loses a job that it takes in a full namespace, or one within some tens of bytes of 1 MiB.
Dramatiq only logs a refusal of a pipeline's next step or a callback. In a full namespace, a failed job stays with its worker and runs again once that has stopped. Those four come from reading the libraries.

**Cost.** Each job of Celery's recipe leaves a dead key for a day.

**Tests.** `tests/redis-clients/backlogs.py` runs both recipes as the manual prints them, and has the two known issues. `a_transaction_changes_and_moves_keys_that_are_as_long_as_a_value_may_be` and `a_transaction_replaces_the_longest_values_however_many_they_are` test the limit.

With small jobs, in one run each: Celery's stock worker exited at 1,023 jobs, and with the recipe it held and ran all of 1,500. Dramatiq's recipe stored 1,115 retries at once, and all of 1,400 jobs ran.
Its producer was refused after 3,887 jobs, which all ran. The Celery recipe's stop at 10,000 was tested only with an index that had been filled directly.

## The Celery recipe deleted jobs that a gevent worker gave back

A third tester, a model, found this in the first form of the recipe, which was never released. With `--pool gevent -c 50`, 100 jobs each raised `Reject(requeue=True)` once, and only 68 or 69 ran again.
The recipe kept the current job's key in one attribute, on my wrong guess that one thread makes all acknowledgements. Under gevent each job makes its own. While one awaited its `WATCH`, another changed the key, so the first read nothing and deleted its job.

Each call now runs on a shallow copy that has its own key, and all 100 run. A thread-local key also passed for the tester, but it is right only if gevent has patched `threading` before the import.
`test_the_recipe_gives_a_job_back_while_another_is_acknowledged` forces that order with a thread, so it needs neither gevent nor luck. Dramatiq's recipe has one such attribute, `refused`, which is local to the thread that both sets and reads it.

## Full dead letters blocked a Dramatiq queue

The same tester let jobs of 10 kB fail for good. After 204 every `send` was refused, although no job waited, and a new worker ran 102 of them again. The stock broker and the recipe of 0.5.0 have the same cause.
Once the dead letters' hash is full, the whole `nack` is refused, so failed jobs stay in the queue's hash until that is full too. I had read of the second run, and missed that it ends in a block.

A refused dead letter now gets a key of its own, which expires after `dead_message_ttl`, and only then is its job acknowledged. A worker that dies in between leaves the job to run again, as it would before any `nack`.
The cost is three more calls for each such job, and `flush` leaves these keys to expire. The test is `test_the_recipe_keeps_the_dead_letters_that_find_no_room_and_frees_the_queue`.

| Rejected | Why |
|---|---|
| Drop the oldest dead letters, or only log the new one | An operator could no longer send those jobs again |
| A key for every dead letter | Tools that read the stock hash would see none |
