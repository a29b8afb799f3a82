# One bad byte in a side file blocked a revocation

**Found by** an independent tester, a model.

**How it showed.** After the top bit of one byte flipped in `OWNER_FILE.issued` or `OWNER_FILE.rotation`, `revoke KEY` exited with 2, and the thief went on writing.

**The cause.** Both readers forgave a bad checksum, but first demanded UTF-8. The record's reader listed the errors that it forgave, so a flip in the line's kind or version blocked the command too.

**The fix.** The list is read as bytes, so a bad byte costs only its line. A record that can't be read, for any reason, counts as lost, with a note. The cluster has the charter too.
Decoding both lossily, as the tester suggested, would have left the flips in the kind and the version.

If the damaged line is the thief's own, the command still asks for `--unlisted` or the credential's file. Taking any key once the list is damaged was rejected, since a mistyped key would then be reported as revoked.

**The test** is `a_flipped_bit_in_a_side_file_blocks_no_revocation`. The fix costs nothing.

The testers' scripts for the first case showed it on 0.4.0, and then passed three times, as did their controls.
