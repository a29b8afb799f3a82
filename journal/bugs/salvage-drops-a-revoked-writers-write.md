# A salvage dropped a saved write whose signer had been revoked

A simulator seed with `--eras` failed the `Watermark` check during the switch of cores. No release had the bug.

Three of four disks were lost, and the fourth had the only copy of a saved write. Its signer had been revoked. A merge from
every member passes over a top that only one member holds and that no valid signer has signed, since a thief may have planted
it. That rule came before the one by which a salvage takes what every intact member holds as final.

The salvage's rule now comes first. So a salvage believes a liar that has the only intact disk, which the operator accepts by
ordering it. If intact members disagree, such a write can still be lost.
