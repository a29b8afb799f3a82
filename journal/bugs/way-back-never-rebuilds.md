# The manual's way back to 0.1.0 empties a store that never rebuilds

An independent tester of upgrades, a model, followed the manual on one server of an upgraded cluster: it emptied the directory and started 0.1.0. The server stayed `lost`, since 0.1.0 can't talk to upgraded peers.

The advice held only while 2f+1 peers still ran the old release, and did not say so. The manual now does, and gives the other way back. Only the manual changed, so there is no test and no cost, and 0.1.0 still can't rebuild from newer peers.
