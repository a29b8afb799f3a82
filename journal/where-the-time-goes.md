# Where the time goes at full size

## The question

On forty servers at four providers, with sixteen gateways, where does the time of the brief's peak go, and what gives way first when the load grows?
One machine can't say. Its processes share cores and a disk, its packets are nearly free, and two gateways make fuller batches than sixteen. The smallest set that can is forty two-core servers and sixteen four-core gateway machines.
