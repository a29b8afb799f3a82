# Rolling upgrades with one wire version

## The problem

Every upgrade was an outage, even a patch's. A frame that did not decode ended its session, so one new request raised the wire version, and it rose in every release.
Gateways went further, and linked only to their own release. [Speaking two versions](one-wire-version.md) had cost 390 lines and kept four bugs open.

## Options

| Option | Verdict |
|---|---|
| [Offer several versions in the handshake](wire-versions.md) | It was built and removed. Each message needs its version, and each release the code of the last |
| Skip unknown fields, as Protocol Buffers do | A request that is half understood can break a safety rule, and the hot path pays for tags |
| A list of known kinds in the greeting | It needs state for each session, and a check in every sender. A sender must handle a refusal anyway |
| An id in every frame's header | It adds 8 bytes to each `Ask`, and changes every sample |
| Refuse by position in the session | Both ends must count frames, and the dialler must remember what each was |
| A new kind begins with its id, and is refused by that (chosen) | Every request with an id began so already. No frame changes, and only a frame that has failed to decode runs new code |

The decoder turns such a frame into `Request::Unknown`, and the replica refuses that like any other request. Every caller already takes a refusal for an
obstacle, and not for a lie. A liar gains nothing by playing old, since it could refuse anyway.

The guess that callers needed no change was wrong. A round takes most refusals for passing ones, so a get that needed the old server asked until its deadline, and did not name the cause.
This refusal now ends a call as a closed namespace does.

`Unknown` is the last variant, so its own number is the first that this release lacks, and no count of kinds has to be kept. A known kind that is malformed still ends
its session, and a reply that does not decode is still a lie. That is sound only because a new kind of reply answers only a new kind of request.

## Links between gateways

A job holds commands, actions and rights, so most additions will be inside one. Any job that does not decode is therefore refused, by its number, and runs at its origin.
The refusal is not `Declined`, because to a `Resolve` that means that the attempt has aborted.

Rights travel as one flag for each place in the catalog of commands, and the last place stood for every other command. Between two releases, one added command would have shifted
the flags, and given a script at a home the wrong rights. Sending names would take about 2 KB for a user with `+@all`, in place of about 230 bytes. So the catalog only grows at its end, a test
pins its order, and the place for other commands is now the first. A command that the origin does not know is denied.

A link has the wire's version, and none of its own. A changed job can be a new kind of job.

## The test

`quorate-lab replica --lacks KIND` wraps the real replica. It gives each request of that kind a number that no release has, and decodes the frame as the transport does.
So no second build is needed. The test takes a cluster back to that release and forward again, and then restarts each gateway, under a load in which every answer is checked.
The gateways are of one build there. Their unit tests send a real agent the frames of a later release.

## What it does not do

- Nothing checks the meaning of unchanged bytes, or that a new request's sender copes with a refusal. The simulator has no earlier release yet.
- An old home fails a script that calls a new command, as it would for its own callers. So the manual says to use new features last.
- A gateway does not hand its connections to its successor.
- A fix that needs every server or client to take part still raises the version, as the four bugs did.
