//! What a client makes of the members' clocks.

use quorate_engine::client::Operation;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::Reply;

use crate::wired::Wired;

/// A liar and one wrong clock are among the first three to answer.
#[test]
fn a_call_waits_for_the_last_members_clock_before_it_fails() {
    let mut wired = Wired::new();
    wired.tamper = Box::new(|member, replies| {
        for reply in replies {
            if let (0 | 1, Reply::Found { found, .. }) = (member, reply) {
                found.clock += 86_400 * SECOND;
            }
        }
    });
    wired.down.speeds[3] = 0;
    wired.submit(1, Operation::Clock(wired.group.clock()));
    wired.run(SECOND / 2);
    wired.down.speeds[3] = usize::MAX;
    assert!(wired.finish(1).unwrap().times.unwrap().earlier <= wired.group.now);
}

/// The same, but the last member's session is still opening.
#[test]
fn a_new_client_waits_for_the_last_members_clock() {
    let group = crate::group::Group::new();
    let writer = group.writer(1);
    let mut wired = Wired::connect(group, &writer, 0);
    wired.tamper = Box::new(|member, replies| {
        for reply in replies {
            if let (0 | 1, Reply::Found { found, .. }) = (member, reply) {
                found.clock += 86_400 * SECOND;
            }
        }
    });
    wired.down.speeds[3] = 0;
    wired.submit(1, Operation::Clock(wired.group.clock()));
    wired.run(SECOND / 10);
    wired.down.speeds[3] = usize::MAX;
    assert!(wired.finish(1).unwrap().times.unwrap().earlier <= wired.group.now);
}
