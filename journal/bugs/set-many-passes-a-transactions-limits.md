# Django's `set_many` is refused past a transaction's limits

An independent tester of stock clients, a model, found it in 0.2.0.

## How it showed

`set_many` of ten values of 30 kB, or of 1,100 small ones, raised an error and stored nothing. The manual had not said so, and now does.

## Why it is a limit

Django sends it as `MULTI`, `MSET` and `EXEC`, which are the same bytes as a transfer that must be atomic. To apply it in parts would break that transfer. A transaction's new values are saved in one record, so some bound remains whatever its size.

tests/redis-clients/frameworks.py checks that both cases raise, and store nothing.

## Cost

Nothing changed.
