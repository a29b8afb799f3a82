//! How many allocations a call costs the client's thread. This file has one test, because it replaces the allocator.

mod support;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::task::Waker;
use std::time::{Duration, Instant};

use quorate_client::{Change, Client, Content, Queue};
use support::TestCluster;

struct Counting;

thread_local! {
    static ALLOCATIONS: Cell<usize> = const { Cell::new(0) };
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[expect(unsafe_code, reason = "an allocator needs it")]
// SAFETY: every call goes on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

const KEYS: usize = 2048;

/// The allocations that the client's thread has made. An update's function runs there.
fn allocations(client: &Client) -> usize {
    let (sender, counts) = std::sync::mpsc::channel();
    let count = move |_: Option<&[u8]>| {
        sender.send(ALLOCATIONS.get()).unwrap();
        Change::Keep
    };
    client.update("probe", count).wait().unwrap();
    counts.recv().unwrap()
}

/// The allocations for each of a burst of calls. A round that times out adds some, so it takes the least of ten.
fn allocations_of(client: &Client, call: impl Fn(&mut Queue, Instant, &[u8])) -> f64 {
    let burst = |_| {
        let (before, mut queue) = (allocations(client), client.queue());
        let deadline = Instant::now() + Duration::from_secs(60);
        (0..KEYS).for_each(|key| call(&mut queue, deadline, key.to_string().as_bytes()));
        while !queue.is_empty() {
            queue.poll(Waker::noop(), |_, result| drop(result.unwrap()));
            std::thread::sleep(Duration::from_millis(1));
        }
        allocations(client) - before
    };
    (0..10).map(burst).skip(1).min().unwrap() as f64 / KEYS as f64
}

#[test]
fn a_set_and_a_get_cost_few_allocations() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    // A gateway's `SET` is such an overwrite.
    let set = allocations_of(&client, |queue, deadline, name| {
        queue.overwrite(0, deadline, name, 300, || Some(Content::string([7; 300])));
    });
    let get = allocations_of(&client, |queue, deadline, name| queue.get(0, deadline, name));
    assert!(set < 14.0 && get < 2.0, "{set:.1} for a SET, and {get:.1} for a get");
}
