//! The allocator's settings, in a process that runs nothing else.

use std::hint::black_box;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MIB: usize = 256;

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1);
    kib.unwrap().parse::<usize>().unwrap() >> 10
}

#[test]
#[expect(unsafe_code, reason = "mimalloc has no safe interface to its options")]
fn the_options_are_the_ones_meant_and_an_idle_process_gives_memory_back() {
    // SAFETY: It only reads options, and mimalloc ignores a number that it does not know.
    let options = || [15, 43, 44].map(|it| unsafe { libmimalloc_sys::mi_option_get(it) });
    assert_eq!(options(), [1000, 1, 0], "a new mimalloc may have renumbered its options");
    quorate::keep_freed_memory();
    assert_eq!(options(), [60_000, 1, 2048]);

    let blocks = black_box(vec![vec![1_u8; 1 << 20]; MIB]);
    assert!(resident_mib() >= MIB);
    drop(blocks);
    let freed = Instant::now();
    while resident_mib() > MIB / 4 {
        assert!(freed.elapsed() < Duration::from_secs(50), "it has {} MiB", resident_mib());
        std::thread::sleep(Duration::from_millis(200));
    }
}
