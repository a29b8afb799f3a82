# An unreadable top was not mended

The simulator found two such stalls. No release had them.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Beside a dead member, one peer had the same write and the other a higher one | A top was only ever replaced by a current candidate. None was current, since an unreadable top shows only a bound on its ballot | The replica takes any peer's copy of its own top, which needs no quorum | `an_unreadable_top_is_mended_though_it_is_neither_current_nor_decided` |
| Under an override, a lost disk had an unreadable top above its peers' | An override lets no top fall, since it may be a last copy | An unreadable one is no copy | `an_override_keeps_no_top_that_is_unreadable` |

Both tests failed before. The first fix had been written once for [a wrong guess](merge-waits-for-a-writer-with-no-quorum.md), and taken out. A mended accept becomes a copy, so it may need a writer.

A fingerprint covers its ballot. So a lookup now corrects every answer's ballot from a write that it has fetched, which replaced two special cases.
