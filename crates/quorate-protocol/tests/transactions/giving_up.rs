//! A caller that stops waiting is told the truth, whenever it does so.

use quorate_protocol::composite::PATIENCE;
use quorate_protocol::envelope::Content;
use quorate_protocol::time::{MILLISECOND, SECOND};

use crate::world::{World, declare, names};

#[test]
fn a_transaction_that_is_given_up_is_not_applied_or_has_an_id_to_resolve() {
    let mut outcomes = Vec::new();
    for rounds in 0..12 {
        let mut world = World::new();
        let client = world.client(true, PATIENCE);
        let write = |all: &mut [_]| all[0] = Some(Content::string(vec![1]));
        let (_call, commitment) = client.transact_revocably(world.deadline(), declare("a"), write);
        world.pass(rounds * MILLISECOND);
        let error = commitment.give_up();
        world.pass(2 * SECOND);
        let has_committed = match error.as_ref().map(|error| error.transaction()) {
            Some(Some(id)) => world.wait(client.resolve(world.deadline(), id)).unwrap(),
            Some(None) => false,
            None => true,
        };
        let seen = world.wait(client.snapshot(world.deadline(), names("a"))).unwrap();
        assert_eq!(seen[0].content.is_some(), has_committed, "after {rounds} rounds");
        outcomes.push(error.map(|error| error.is_outcome_unknown()));
    }
    outcomes.dedup();
    assert_eq!(outcomes, [Some(false), Some(true), None]);
}
