# A credential that a rotation had dropped was still served

An independent tester who followed the manual, a model, found it. It is fixed.

## How it showed

After `rotate`, a dropped credential that had not been revoked ran `status` and `can-stop` with success, and honest servers sent it 32 stored records. It could also list every id, and follow the keys' sizes and versions.

## Cause

Replicas checked membership only where a signature or a ballot counted. For reads, the rotation relied on the encryption alone.

## Fix

Once a decree is complete, a replica refuses every request of a credential that lacks the data key. The session stays open, so a running client works again as soon as `share` has run. A client, a listing and `status` report the refusal as
the missing key. While a rotation is under way, such a credential could still read, which [a later fix](shut-out-credential-reads-during-a-rotation.md) ended.

A second tester, a model, showed that `cluster apply` with an offline key then took the refusal for a rival command's lock, and offered `--assume-newest`. It now stops, and names the credential.

We rejected ending the session. A replica that has missed a `share` would turn the new member away before it could offer the decree.

## Tests

`a_dropped_credential_is_served_nothing`, whose mutant is `outsider-served`, and on real processes `every_command_of_a_dropped_credential_says_why_it_fails`.
The simulator's lister, and the test `the_owner_can_say_that_no_disks_were_restored`, had used credentials that their rotations dropped. Both now keep them.

## Cost

Each request looks up its namespace's decree, and the credential among its members. Puts and gets after a rotation [were no slower](key-appears-after-its-rotation.md#cost). A client of 0.2.0 that lacks the key now times out, and does not say why.
