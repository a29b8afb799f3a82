//! The allocator past its mark, in a process that runs nothing else.

use std::hint::black_box;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: quorate::Allocator = quorate::Allocator;

const MIB: usize = 256;

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1);
    kib.unwrap().parse::<usize>().unwrap() >> 10
}

#[test]
fn a_busy_process_gives_back_the_free_parts_of_huge_pages_once_it_is_past_its_mark() {
    quorate::keep_freed_memory();
    let mut blocks = black_box(vec![vec![1_u8; 600 << 10]; MIB * 1024 / 600]);
    // Each huge page keeps a block.
    let mut number = 0;
    blocks.retain(|_| {
        number += 1;
        number % 3 == 0
    });
    assert!(resident_mib() >= MIB);

    quorate::purge_above(32 << 20);
    let began = Instant::now();
    // It spins, and so is never idle.
    while resident_mib() > MIB * 2 / 3 {
        assert!(began.elapsed() < Duration::from_secs(50), "it has {} MiB", resident_mib());
    }
    black_box(blocks);
}
