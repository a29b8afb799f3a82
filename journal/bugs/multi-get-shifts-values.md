# `multi_get` gave keys their neighbours' values

An independent tester of 0.5.0, a model, found it. 0.4.1 has it too.

## How it showed

With a hash, `ann` = 100, `bob` = 200, an absent key and `eve` = 300, it gave `WrongKind` twice, then `bob` = 100, the absent key = 200, and no `eve`.

## Cause

Two lists were paired by two different filters. The second pass read each key that had a provenance, and its results were dealt to each key whose first result was `Ok`. A collection has a provenance and an error.

## Fix

One filter serves both. A key that held a collection is read again too, so its `WrongKind` belongs to the same instant as the others' values.

The other callers of `snapshot_after` are in the gateway, and pass every key, so they have nothing to pair.

## Test

`a_multi_get_gives_each_key_its_own_value_beside_collections` in crates/quorate-client/tests/library/operations.rs failed before. The fix costs one more read for each collection among the names.
