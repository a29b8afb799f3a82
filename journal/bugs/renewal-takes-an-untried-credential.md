# A gateway took a credential that could not work

An independent tester of the wallet, a model, saw it in 0.2.0. A SIGHUP came while the cluster had no quorum, and the file held a credential with no data key. The log said `using the new credential`, and every command failed once the cluster was back.

When neither credential could read, the gateway guessed that the newer was better. It now keeps trying both. It takes the new one once that has read, and rejects it once it has failed between two reads by the old one.
One such read would not do, since the outage could have ended just before it. The deciding try has new clients, since those that met the outage may still be waiting to dial again. That is a precaution, and no run has shown the need. Another SIGHUP starts the trial anew.

Keeping the old credential at once was rejected: a good renewal would be lost to a short outage, and the old credential might then expire.

`a_credential_is_taken_only_once_it_has_read` runs on real processes, and failed before. A bad credential is now rejected half a second later.

That delay is the only cost, and the data path is untouched.
