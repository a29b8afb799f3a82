# Liars of other groups stall a group

## Found

An independent tester of lying servers, a model, put one liar in each of six groups. Reads of the first group fell from 1,000 a second to 3, though it had three honest servers.

## Cause

A replica passes on news of incarnations once a second, and at once after a fence. It took fences from every server in the map. The group's own liar kept signing incarnations, and each other liar's fence
made the honest members send them to every client. That passed the rate of standings that a client checks, so the client dropped the honest members' answers.

## Fix

Only a fence from a member of the replica's own group, in any layout, is announced at once. A standing names no others, so no other server learns anything from the announcement.

Refusing the other fences was rejected. A newcomer's map may reach it before it reaches its future group.

## Test and cost

`a_fence_from_another_group_costs_clients_no_standing` saw ten standings before the fix, and sees none. The fix costs nothing.
