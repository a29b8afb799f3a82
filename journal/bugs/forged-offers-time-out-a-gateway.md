# Forged offers timed out a gateway

An independent tester of lying servers, a model, found it in 0.2.0. Twelve liars among 40 servers each offered 2,000 abandoned proposals with false signatures. About 1% of a gateway's commands
failed, and it logged no liar.

## Cause

The client checked all of an offer's signatures as a batch, then one by one when that failed, and then once more as it took each proposal. It went on after a forged one, and blamed nobody.

## Fix

The client first leaves out what it could not adopt anyway, which needs no signature. It checks the rest 32 at a time, and stops at the first forgery. It then drops the whole offer, blames the member,
and takes its next offer 2 s later. A proposal whose signer it does not admit is passed over without blame, since an honest member may hold one.

Checking only the first proposal before one large batch was rejected, since a liar can put a real one first.

## Test and cost

`false_offers_cost_no_signature_and_no_prepare` counts the signature checks. An honest offer is checked in batches of 32 and not in one, which was not timed.
The schedule `invented-offer` now marks the server that forges as a liar, since the client blames it.
