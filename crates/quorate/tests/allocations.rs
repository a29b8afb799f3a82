//! How many allocations a payment costs a gateway. This file has one test, because it replaces the allocator.

#[path = "../../quorate-client/tests/support/cluster.rs"]
#[allow(dead_code)]
mod cluster;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use clap::Parser;
use cluster::{PATIENCE, TestCluster};

const CALLERS: usize = 256;

static ALLOCATIONS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// How many this thread has made.
    static OWN: Cell<usize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[expect(unsafe_code, reason = "an allocator needs it")]
// SAFETY: every call goes on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // A new thread has yet to be given its name.
        let is_gateways =
            || matches!(std::thread::current().name(), Some("gateway" | "quorate-client"));
        if OWN.replace(OWN.get() + 1) > 64 && is_gateways() {
            ALLOCATIONS.fetch_add(1, Relaxed);
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[derive(Parser)]
struct Gateway {
    #[command(flatten)]
    args: quorate_gateway::Args,
}

fn request(words: &[&str]) -> String {
    let bulks = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len()));
    format!("*{}\r\n{}", words.len(), String::from_iter(bulks))
}

/// Has each caller send its requests, and checks the last of the `lines` of its replies.
fn burst(
    callers: &mut [BufReader<UnixStream>],
    (lines, last): (usize, &str),
    requests: impl Fn(usize) -> String,
) {
    for (number, caller) in callers.iter_mut().enumerate() {
        caller.get_mut().write_all(requests(number).as_bytes()).unwrap();
    }
    for caller in callers {
        assert_eq!(caller.lines().nth(lines - 1).unwrap().unwrap(), last);
    }
}

/// The allocations for each call of a burst. Sweeps and rounds that time out add some, so it takes the least of ten.
fn least(mut burst: impl FnMut(usize)) -> usize {
    let count = |round| {
        let before = ALLOCATIONS.load(Relaxed);
        burst(round);
        // Tidying goes on after the replies.
        std::thread::sleep(Duration::from_millis(200));
        ALLOCATIONS.load(Relaxed) - before
    };
    (0..11).map(count).skip(1).min().unwrap() / CALLERS
}

#[test]
fn a_payment_and_a_transfer_cost_few_allocations() {
    let cluster = TestCluster::start(1);
    let (config, socket) = (cluster.config(), cluster.dir.path().join("socket"));
    let gateway = Gateway::parse_from(["", "--listen", &format!("unix:{}", socket.display())]);
    std::thread::spawn(move || quorate_gateway::run(&config, gateway.args).unwrap());
    let began = Instant::now();
    while UnixStream::connect(&socket).is_err() {
        assert!(began.elapsed() < PATIENCE);
        std::thread::sleep(Duration::from_millis(10));
    }
    let connect = |_| BufReader::new(UnixStream::connect(&socket).unwrap());
    let callers = &mut Vec::from_iter((0..CALLERS).map(connect));

    let script = include_str!("../../../workloads/payment.lua");
    callers[0].get_mut().write_all(request(&["SCRIPT", "LOAD", script]).as_bytes()).unwrap();
    let digest = (&mut callers[0]).lines().nth(1).unwrap().unwrap();
    burst(callers, (1, "+OK"), |it| request(&["SET", &format!("balance/{it}"), "1000"]));
    let payment = least(|round| {
        burst(callers, (2, "paid"), |it| {
            let keys =
                format!("order/{it}/{round} balance/{it} balance/s{it} history/{it} history/s{it}");
            request(&Vec::from_iter(format!("EVALSHA {digest} 5 {keys} 3").split(' ')))
        })
    });
    let row = "r".repeat(300);
    let transfer = least(|round| {
        burst(callers, (12, "+OK"), |it| {
            let rows =
                ["debit", "credit", "order"].map(|kind| format!("SET {kind}/{it}/{round} {row};"));
            let all = format!("MULTI;DECRBY a{it} 3;INCRBY b{it} 3;{}EXEC", rows.concat());
            all.split(';').map(|command| request(&Vec::from_iter(command.split(' ')))).collect()
        })
    });
    assert!(
        (100..400).contains(&payment) && transfer < 275,
        "{payment} for a payment, and {transfer} for a transfer"
    );
}
