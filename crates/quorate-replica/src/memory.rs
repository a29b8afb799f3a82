//! Divides a replica's memory among its index and its other budgets.

use std::fs;
use std::path::Path;

/// The most that the index takes for a key.
const KEY_BYTES: u64 = 52;
/// What a busy replica needs besides its index and its cached values.
const OTHER_BYTES: u64 = 1 << 30;

/// What its other budgets take at their full sizes, if all are used up at once.
const FULL_BUDGETS: u64 = 3 << 30;
/// With less memory than this, the budgets shrink no further, and so may not fit.
pub(crate) const LEAST: u64 = 512 << 20;

/// How a replica divides its memory.
#[derive(Clone, Copy)]
pub(crate) struct Shares {
    /// The count from which writers are refused. An eighth more still fits, for the writes that must be finished.
    pub(crate) max_keys: u64,
    /// For cached values.
    pub(crate) cache: u64,
    /// What is left for the other budgets beside a full index.
    spare: u64,
}

impl Shares {
    pub(crate) fn of(memory: u64, cache: u64) -> Self {
        let max_keys = move |memory| (memory - others(memory, cache)) / KEY_BYTES / 9 * 8;
        let enough = memory.max(LEAST);
        let others = others(enough, cache);
        let cache = cache.min(others.saturating_sub(OTHER_BYTES).max(others / 16));
        // Only merges and identity writes take the second half of the index's overdraft.
        let spare = enough - cache - max_keys(enough) / 16 * 17 * KEY_BYTES;
        Self { max_keys: max_keys(memory), cache, spare }
    }

    /// A budget that is `full` on a large machine.
    pub(crate) fn scale(&self, full: usize) -> usize {
        (full as f64 * self.spare.min(FULL_BUDGETS) as f64 / FULL_BUDGETS as f64) as usize
    }
}

/// What the index leaves of `memory`.
fn others(memory: u64, cache: u64) -> u64 {
    (OTHER_BYTES + cache).min(memory / 2)
}

/// The machine's memory, or the limit of this process's cgroup if that is less.
pub(crate) fn available() -> Option<u64> {
    available_under(Path::new("/"))
}

fn available_under(root: &Path) -> Option<u64> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let machine = read("proc/meminfo".as_ref());
    let kibibytes = machine.split_whitespace().skip_while(|word| *word != "MemTotal:").nth(1);
    let mut limits = Vec::from_iter(kibibytes.and_then(|it| Some(it.parse::<u64>().ok()? << 10)));
    for line in read("proc/self/cgroup".as_ref()).lines() {
        let (mount, file, own) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, "", own] => ("sys/fs/cgroup", "memory.max", own),
            [_, "memory", own] => ("sys/fs/cgroup/memory", "memory.limit_in_bytes", own),
            _ => continue,
        };
        // Each ancestor's limit holds too, and in a container the mount's root is the process's own group.
        for group in Path::new(own.trim_start_matches('/')).ancestors() {
            limits.extend(read(&Path::new(mount).join(group).join(file)).trim().parse::<u64>());
        }
    }
    limits.into_iter().min()
}

#[test]
fn the_least_limit_counts() {
    let root = tempfile::tempdir().unwrap();
    let after = |path: &str, text: &str| {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        available_under(root.path())
    };
    assert_eq!(after("proc/self/cgroup", "4:memory:/old\n3:cpu:/\n0::/a/b\n"), None);
    assert_eq!(after("proc/meminfo", "MemTotal:   9 kB\nMemFree: 1 kB\n"), Some(9 << 10));
    assert_eq!(after("sys/fs/cgroup/a/b/memory.max", "max\n"), Some(9 << 10));
    assert_eq!(after("sys/fs/cgroup/a/memory.max", "8000\n"), Some(8000));
    assert_eq!(after("sys/fs/cgroup/memory.max", "7000\n"), Some(7000));
    assert_eq!(after("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "6000\n"), Some(6000));
}

#[test]
fn the_manuals_server_has_room_for_its_keys() {
    let shares = Shares::of(32_000_000_000, 64 << 20);
    assert!((500_000_000..560_000_000).contains(&shares.max_keys));
    assert_eq!(shares.cache, 64 << 20);
}

#[test]
fn the_index_the_cache_and_the_budgets_fit_together() {
    for (memory, cache) in (0..10).flat_map(|it| [0, 64 << 20, 64 << 30].map(|c| (LEAST << it, c)))
    {
        let shares = Shares::of(memory, cache);
        let budgets = shares.scale(FULL_BUDGETS as usize) as u64;
        assert!(shares.max_keys * KEY_BYTES + shares.cache + budgets <= memory);
        assert!(shares.scale(128 << 20) >= 1 << 20, "{memory} and {cache}");
    }
}
