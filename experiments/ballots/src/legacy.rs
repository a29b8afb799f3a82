//! What release 0.3.0 leaves on the disks: saved and partial records, perhaps in the middle of a rotation.

use crate::context::trace;
use crate::history::{Kind, Outcome};
use crate::signed::{ABSENT, Ballot, Id, NEVER, Write};
use crate::variant::Variant::UpgradeSharesOrder;
use crate::world::World;

/// Returns the latest generation that an honest member knows, which becomes the era.
pub fn write_old_records(world: &mut World) -> u8 {
    let everyone = Vec::from_iter(0..world.honest);
    for writer in 1..=1 + world.cx.rng.below(4) as u8 {
        write_record(world, 1, writer, ABSENT);
    }
    if world.cx.rng.percent(40) {
        return 1;
    }
    world.cx.count("upgrades during a rotation");
    let informed = 1 + world.cx.rng.below(world.honest);
    let closed = some_of(world, &everyone, informed);
    closed.iter().for_each(|&at| world.replicas[at].seal_at(Ballot::start_of(2)));
    if informed >= world.honest_quorum() && world.cx.rng.percent(70) {
        let carried = Write {
            ballot: old_ballot(world, 2, 0, 0).next(),
            ..read_base(world, &closed, ABSENT)
        };
        let carry = world.cx.signed.sign(carried);
        store(world, carry);
        for writer in 1..=world.cx.rng.below(3) as u8 {
            write_record(world, 2, writer, carry);
        }
    }
    2
}

fn write_record(world: &mut World, generation: u8, writer: u8, carry: Id) {
    let base = read_base(world, &Vec::from_iter(0..world.honest), carry);
    let put = Kind::Put { deadline: world.cx.rng.pick(&[NEVER, NEVER, 60]) };
    let (kind, gap) = (
        world.cx.rng.pick(&[put, put, Kind::Delete, Kind::Update]),
        world.cx.rng.pick(&[1, 5, 100_000]),
    );
    let ballot = match kind {
        Kind::Update => Ballot { era: generation, ..base.ballot.next() },
        _ => old_ballot(world, generation, base.ballot.counter + gap, writer),
    };
    // The old Paxos gave each version one successor.
    if world.cx.signed.writes.iter().any(|it| it.ballot == ballot) {
        return;
    }
    let (began, ended) = (world.cx.instant(), world.cx.instant());
    let call = world.cx.history.begin(kind, began);
    let value = kind.effect(call, base.value).expect("the call writes");
    let id = world.cx.signed.sign(Write {
        ballot,
        origin: ballot,
        value,
        call: Some(call),
        ..Write::default()
    });
    let is_saved = store(world, id) >= world.honest_quorum();
    world.cx.history.end(
        call,
        if is_saved { Outcome::Saved(base.value) } else { Outcome::Unknown },
        ended,
    );
}

fn old_ballot(world: &World, generation: u8, counter: u32, writer: u8) -> Ballot {
    Ballot {
        era: generation,
        is_new_form: world.cx.is(UpgradeSharesOrder),
        counter,
        writer,
        step: 0,
    }
}

/// The highest record that a quorum among `members` shows, or that a liar replays.
fn read_base(world: &mut World, members: &[usize], carry: Id) -> Write {
    let probed = some_of(world, members, world.honest_quorum());
    let replayed = world.cx.rng.below(world.cx.signed.writes.len());
    let shown = probed.iter().map(|&at| world.replicas[at].disk.top).chain([replayed, carry]);
    world.cx.write(shown.max_by_key(|&id| world.cx.ballot(id)).unwrap_or(ABSENT)).clone()
}

/// Sends a record to some members, which learn its generation from it. Returns how many.
fn store(world: &mut World, id: Id) -> usize {
    let count = world.cx.rng.below(world.honest + 1);
    let stored = some_of(world, &Vec::from_iter(0..world.honest), count);
    let (cx, ballot) = (&world.cx, world.cx.ballot(id));
    trace!(cx, "the old release sends {id} to {stored:?}: {:?}", cx.write(id));
    for at in stored {
        let replica = &mut world.replicas[at];
        replica.seal_at(Ballot::start_of(ballot.era));
        if cx.ballot(replica.disk.top) < ballot {
            (replica.disk.top, replica.disk.ceiling) =
                (id, replica.disk.ceiling.max(ballot.ceiling()));
        }
    }
    count
}

fn some_of(world: &mut World, members: &[usize], count: usize) -> Vec<usize> {
    let mut members = members.to_vec();
    (0..count).map(|_| members.swap_remove(world.cx.rng.below(members.len()))).collect()
}
