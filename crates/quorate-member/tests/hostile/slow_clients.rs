//! A client whose link is slow, for a time or for good.

use quorate_engine::client::Operation;
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{Reply, Request};

use crate::clients::overwrite;
use crate::group::id;
use crate::wired::{STEP, Wired};

const LARGE: usize = 1 << 20;

/// The speed at which one large value takes so many milliseconds.
fn speed(millis: u64) -> usize {
    LARGE / (millis * MILLISECOND / STEP) as usize
}

fn assert_serves(wired: &mut Wired) {
    wired.submit(2, Operation::Get);
    assert_eq!(wired.finish(2).err(), None, "the link is jammed");
}

#[test]
fn a_put_that_was_given_up_on_its_way_does_not_jam_the_link() {
    for pause in [15 * SECOND, 25 * SECOND] {
        let mut wired = Wired::new();
        wired.up.speed = speed(2000);
        wired.submit(1, Operation::put(vec![7; LARGE]));
        assert!(wired.finish(1).unwrap_err().outcome_unknown);
        wired.run(pause);
        assert_serves(&mut wired);
    }
}

#[test]
fn offers_of_a_large_write_leave_its_writer_time_to_finish_it() {
    let mut wired = Wired::new();
    (wired.up.speed, wired.down.speed) = (speed(2000), speed(2000));
    wired.submit(1, Operation::update(|_| Some(vec![7; LARGE])));
    assert!(wired.finish(1).unwrap_err().outcome_unknown);
    wired.run(55 * SECOND);
    assert_serves(&mut wired);
    wired.down.speed = usize::MAX;
    wired.submit(1, Operation::Get);
    assert_eq!(wired.finish(1).unwrap().found.map(|value| value.len()), Some(LARGE));
}

/// The bytes that a client receives to read a large value, so long after it has put that.
fn bytes_to_read(operation: Operation, pause: Micros) -> usize {
    let mut wired = Wired::new();
    wired.submit(1, Operation::put(vec![7; LARGE]));
    wired.finish(1).unwrap();
    wired.run(pause);
    wired.down.speed = speed(400);
    wired.submit(1, operation);
    assert_eq!(wired.finish(1).unwrap().found.map(|value| value.len()), Some(LARGE));
    wired.run(3 * SECOND);
    wired.down.carried
}

/// The update comes once the put's ceiling has passed, and so prepares alone.
#[test]
fn a_large_value_that_is_arriving_is_not_fetched_from_every_member() {
    assert!(bytes_to_read(Operation::Get, SECOND) < 3 * LARGE);
    assert!(bytes_to_read(Operation::update(|_| None), 3 * SECOND) < 3 * LARGE);
}

#[test]
fn a_prepare_that_leaves_its_lookup_does_not_fetch_a_large_value_again() {
    let bytes = bytes_to_read(Operation::update(|_| None), SECOND);
    assert!(bytes < 3 * LARGE, "three copies");
}

#[test]
fn a_liar_that_never_ends_its_reply_does_not_stop_a_get() {
    fn is_read(request: &Request) -> bool {
        matches!(request, Request::Ask(_, Ask::Read { .. }))
    }
    let liars: [fn(usize, &Request) -> bool; 4] = [
        |at, it| at == 0 && is_read(it),
        |at, it| at == 1 && is_read(it),
        |at, it| at == 2 && is_read(it),
        |at, it| at == 3 && is_read(it),
    ];
    for (liar, is_lost) in liars.into_iter().enumerate() {
        let mut wired = Wired::new();
        wired.submit(1, Operation::put(vec![7; LARGE]));
        wired.finish(1).unwrap();
        wired.run(SECOND);
        (wired.down.speed, wired.is_lost) = (speed(400), is_lost);
        wired.submit(1, Operation::Get);
        while wired.ended.is_empty() {
            wired.client.receiving(wired.group.clock(), wired.group.node(liar));
            wired.run(STEP);
        }
        assert!(wired.finish(1).is_ok());
    }
}

#[test]
fn one_member_on_a_slow_link_does_not_hold_up_an_update() {
    for slow in 0..4 {
        let mut wired = Wired::new();
        (1..9).for_each(|key| wired.submit(key, Operation::put(vec![7; LARGE / 8])));
        wired.run(SECOND);
        wired.ended.clear();
        for key in 1..9 {
            let began = wired.group.now;
            wired.down.speeds[slow] = LARGE / 1000;
            wired.submit(key, Operation::update(|_| Some(vec![8])));
            wired.finish(key).unwrap();
            assert!(wired.group.now - began < SECOND / 2, "{}", wired.group.now - began);
            wired.down.speeds[slow] = usize::MAX;
            wired.run(SECOND / 10);
        }
    }
}

#[test]
fn a_client_that_only_updates_recovers_from_a_slow_spell() {
    let mut wired = Wired::new();
    let mut keys = 10..;
    // Offers 1,500 updates a second, and returns how many were saved in the last.
    let mut load = |wired: &mut Wired, seconds| {
        for _ in 0..seconds {
            wired.ended.clear();
            for _ in 0..10 {
                let update = || Operation::update(|_| Some(vec![1]));
                keys.by_ref().take(150).for_each(|key| wired.submit(key, update()));
                wired.run(SECOND / 10);
            }
        }
        wired.ended.values().filter(|result| result.is_ok()).count()
    };
    wired.delay = 300 * MILLISECOND;
    load(&mut wired, 25);
    wired.delay = 0;
    let saved = load(&mut wired, 6);
    assert!(saved > 1000, "{saved}");
}

/// Four callers for each of 100 keys write 200 KB at a time, to a group that is 250 ms away. The link
/// carries 13 such values a second to every member, or 110 for callers with a gateway's short timeout.
#[test]
fn an_overload_of_large_values_is_refused_unsigned() {
    const SIZE: usize = 200_000;
    let writes: [fn() -> Operation; 3] = [
        || Operation::put(vec![7; SIZE]),
        || overwrite(SIZE),
        || Operation::update(|_| Some(vec![7; SIZE])),
    ];
    let links = [(speed(96), 5 * SECOND), (speed(12), 1500 * MILLISECOND)];
    for (write, (speed, timeout)) in writes.into_iter().flat_map(|it| links.map(|link| (it, link)))
    {
        let mut wired = Wired::new();
        (wired.delay, wired.up.speed, wired.down.speed) = (125 * MILLISECOND, speed, speed);
        let (mut idle, mut saved, mut unknown) = (Vec::from_iter(0..400), 0, 0);
        for step in 0..200 {
            let now = wired.group.clock();
            for caller in idle.drain(..) {
                wired.client.submit(
                    now,
                    caller,
                    id(caller as usize % 100),
                    write(),
                    now.steady + timeout,
                );
            }
            wired.run(SECOND / 10);
            for (caller, result) in std::mem::take(&mut wired.ended) {
                idle.push(caller);
                saved += usize::from(step >= 100 && result.is_ok());
                unknown += usize::from(step >= 100 && result.is_err_and(|it| it.outcome_unknown));
            }
        }
        assert!(saved > 50 && unknown < saved / 10, "{saved} saved, {unknown} unknown");
    }
}

#[test]
fn large_updates_that_wait_for_their_turns_do_not_stop_other_writes() {
    let mut wired = Wired::new();
    wired.is_lost = |_, request| match request {
        Request::Lookup { lookup, .. } => lookup.reads.iter().any(|key| *key != id(1)),
        request => matches!(request, Request::Ask(key, Ask::Prepare(_)) if *key != id(1)),
    };
    for key in 10..14 {
        wired.submit(key, overwrite(LARGE));
    }
    wired.run(STEP);
    wired.submit(1, Operation::put(vec![7]));
    assert_eq!(wired.finish(1).err(), None);
}

/// One caller writes a large value again and again, and three write small ones to keys of their own.
#[test]
fn one_writer_of_large_values_gets_no_small_write_refused() {
    const TIMEOUT: u64 = 1500 * MILLISECOND;
    let writes: [fn(usize) -> Operation; 3] = [
        overwrite,
        |size| Operation::update(move |_| Some(vec![7; size])),
        |size| Operation::put(vec![7; size]),
    ];
    for large_write in writes {
        let mut wired = Wired::new();
        (wired.up.speeds, wired.down.speeds) = ([speed(500); 4], [speed(500); 4]);
        let (mut rests, mut saved) = ([Some(0); 4], [0; 4]);
        for _ in 0..10 * SECOND / STEP {
            let now = wired.group.clock();
            for (key, rest) in rests.iter_mut().enumerate() {
                if rest.take_if(|until| now.steady >= *until).is_some() {
                    let write = if key == 3 { large_write(LARGE) } else { writes[key](1) };
                    wired.client.submit(now, key as u64, id(key), write, now.steady + TIMEOUT);
                }
            }
            wired.run(STEP);
            for (key, result) in std::mem::take(&mut wired.ended) {
                assert_eq!(result.err(), None, "key {key}");
                let rest = if key == 3 { 300 * MILLISECOND } else { 0 };
                rests[key as usize] = Some(wired.group.clock().steady + rest);
                saved[key as usize] += 1;
            }
        }
        assert!(saved.iter().all(|&count| count >= 5), "{saved:?}");
    }
}

/// Some callers write 8 KB at a time and others 30 KB, over a link of 4 MB/s.
#[test]
fn an_overload_of_two_sizes_shares_one_limit() {
    for (small, large) in [(100, 40), (300, 40)] {
        let mut wired = Wired::new();
        wired.up.speed = speed(262);
        let (mut idle, mut saved, mut unknown) = (Vec::from_iter(0..small + large), 0, 0);
        for step in 0..200 {
            let now = wired.group.clock();
            for caller in idle.drain(..) {
                let size = if caller < small { 8000 } else { 30_000 };
                let write = overwrite(size);
                let deadline = now.steady + 1500 * MILLISECOND;
                wired.client.submit(now, caller, id(caller as usize), write, deadline);
            }
            wired.run(SECOND / 10);
            for (caller, result) in std::mem::take(&mut wired.ended) {
                idle.push(caller);
                saved += usize::from(step >= 100 && result.is_ok());
                unknown += usize::from(step >= 100 && result.is_err_and(|it| it.outcome_unknown));
            }
        }
        assert!(saved > 700 && unknown < saved / 20, "{saved} saved, {unknown} unknown");
    }
}

/// The accept takes 16 s to reach the members, whose minimum ballots trail their ceilings by 10 s.
#[test]
fn an_update_whose_accept_outlasts_its_promise_is_saved() {
    let mut wired = Wired::new();
    wired.up.speeds = [speed(16_000); 4];
    let (now, update) = (wired.group.clock(), Operation::update(|_| Some(vec![7; LARGE])));
    wired.client.submit(now, 1, id(1), update, now.steady + 120 * SECOND);
    assert_eq!(wired.finish(1).err(), None, "the update had time for all of its rounds");
}

#[test]
#[should_panic(expected = "overload is refused as not applied")]
fn known_issue_a_write_that_is_under_way_when_its_link_slows_down_ends_as_unknown() {
    let mut wired = Wired::new();
    wired.up.speed = speed(50);
    wired.submit(1, Operation::put(vec![7; LARGE]));
    wired.run(100 * MILLISECOND);
    wired.up.speed = speed(5000);
    assert!(!wired.finish(1).unwrap_err().outcome_unknown, "overload is refused as not applied");
}

/// The link carries one copy of each value in a second, and a gateway's get has a second and a half.
#[test]
fn a_burst_of_large_gets_fetches_about_one_copy_of_each() {
    let mut wired = Wired::new();
    for key in 0..40 {
        wired.submit(key, Operation::put(vec![7; LARGE]));
        wired.finish(key).unwrap();
    }
    wired.run(SECOND);
    (wired.down.speed, wired.down.carried) = (speed(25), 0);
    let began = wired.group.now;
    (0..40).for_each(|key| wired.submit(key, Operation::Get));
    (0..40).for_each(|key| _ = wired.finish(key).unwrap());
    let (took, copies) = (wired.group.now - began, wired.down.carried / LARGE);
    assert!(
        took < 1500 * MILLISECOND && copies < 48,
        "a burst of large gets took too long: {took} for {copies} copies"
    );
}

/// The liar gives its first value, promises the others, and then sends bytes for ever.
#[test]
fn a_liar_that_trickles_amid_large_values_fails_no_get() {
    for liar in 0..4 {
        let mut wired = Wired::new();
        (0..20).for_each(|key| _ = wired.perform(key, Operation::put(vec![7; LARGE])));
        wired.run(SECOND);
        wired.down.speed = speed(25);
        wired.tamper = Box::new(move |member, replies| {
            replies.retain(|it| member != liar || !matches!(it, Reply::Deferred { .. }));
        });
        (0..20).for_each(|key| wired.submit(key, Operation::Get));
        for _ in 0..6 * SECOND / STEP {
            wired.client.receiving(wired.group.clock(), wired.group.node(liar));
            wired.run(STEP);
            for (key, result) in std::mem::take(&mut wired.ended) {
                assert_eq!(result.err(), None);
                wired.submit(key as usize, Operation::Get);
            }
        }
    }
}

#[test]
fn values_come_from_the_clients_own_provider_until_that_fails() {
    let mut wired = Wired::new();
    for key in 0..40 {
        wired.submit(key, Operation::put(vec![7]));
        wired.finish(key).unwrap();
    }
    let provider = wired.client.map().nodes.values().nth(3).unwrap().provider.clone();
    wired.client.set_provider(Some(provider));
    wired.run(SECOND);
    let read_all = |wired: &mut Wired| {
        wired.last_lost = None;
        (0..40).for_each(|key| wired.submit(key, Operation::Get));
        (0..40).for_each(|key| assert_eq!(wired.finish(key).unwrap().found, Some(vec![7])));
        wired.last_lost.is_some()
    };
    fn wants_values(request: &Request) -> bool {
        matches!(request, Request::Lookup { values: (start, end), .. } if start < end)
    }
    wired.is_lost = |member, it| member != 3 && wants_values(it);
    assert!(!read_all(&mut wired), "another provider was asked for a value");
    wired.is_lost = |member, it| member == 3 && wants_values(it);
    assert!(read_all(&mut wired));
    assert!(
        (0..3).any(|_| !read_all(&mut wired)),
        "it keeps asking a member that withholds values"
    );
}

/// How many of 2,000 gets succeed within a second, two seconds after the round trip has grown to `trip`.
fn gets_from_afar(mut wired: Wired, trip: Micros) -> usize {
    wired.delay = trip / 2;
    for second in 0..3 {
        (0..2000).for_each(|key| wired.submit(2000 * second + key, Operation::Get));
        wired.run(SECOND);
    }
    wired.ended.range(4000..).filter(|(_, it)| it.is_ok()).count()
}

#[test]
fn a_route_that_grows_much_longer_throttles_its_client_for_two_seconds_at_most() {
    for trip in [112, 160, 250].map(|it| it * MILLISECOND) {
        assert_eq!(gets_from_afar(Wired::new_at(trip / 2), trip), 2000, "{trip} from the start");
        assert_eq!(gets_from_afar(Wired::new(), trip), 2000, "{trip}");
    }
    let mut wired = Wired::new();
    wired.are_members_busy = true;
    assert!(
        gets_from_afar(wired, 250 * MILLISECOND) < 500,
        "the members' queues were taken for distance"
    );
}

#[test]
fn a_liar_cannot_pass_off_a_route_as_a_queue_or_a_queue_as_a_route() {
    for (are_members_busy, lie) in [(false, Micros::MAX), (true, 0)] {
        let mut wired = Wired::new();
        wired.are_members_busy = are_members_busy;
        wired.tamper = Box::new(move |member, replies| {
            for reply in replies {
                if let (0, Reply::Clock { queue, .. }) = (member, reply) {
                    *queue = lie;
                }
            }
        });
        assert_eq!(gets_from_afar(wired, 250 * MILLISECOND) < 500, are_members_busy);
    }
}

/// The member at the client's own provider stalls for 200 ms, and is then quick again.
#[test]
fn values_do_not_come_from_a_member_that_stalls_now_and_then() {
    let mut wired = Wired::new();
    let provider = wired.client.map().nodes.values().nth(3).unwrap().provider.clone();
    wired.client.set_provider(Some(provider));
    let is_asked = |wired: &mut Wired, rounds, speed| {
        (wired.last_lost, wired.down.speeds[3]) = (None, speed);
        for _ in 0..rounds {
            wired.submit(wired.group.now as usize, Operation::Get);
            wired.run(2 * STEP);
        }
        wired.last_lost.is_some()
    };
    is_asked(&mut wired, 8, 0);
    is_asked(&mut wired, 20, usize::MAX);
    wired.is_lost = |member, it| {
        member == 3 && matches!(it, Request::Lookup { values: (start, end), .. } if start < end)
    };
    assert!(!is_asked(&mut wired, 10, usize::MAX), "it was trusted again at once");
    assert!(is_asked(&mut wired, 400, usize::MAX), "it is never trusted again");
}

/// A client learns the size of a value only as that arrives, and a member's replies come in order.
#[test]
#[should_panic(expected = "the small put has failed")]
fn known_issue_a_crowd_of_large_gets_fails_a_small_put() {
    let mut wired = Wired::new();
    (1..=40).for_each(|key| _ = wired.perform(key, Operation::put(vec![7; LARGE])));
    wired.run(SECOND);
    wired.down.speed = speed(200);
    (1..=40).for_each(|key| wired.submit(key, Operation::Get));
    wired.run(SECOND / 10);
    wired.submit(100, Operation::put(vec![1]));
    assert!(wired.finish(100).is_ok(), "the small put has failed");
}
