//! Finds how many keys a replica's memory has room for.

use std::fs;
use std::path::Path;

/// The most that the index takes for a key.
const KEY_BYTES: u64 = 52;
/// What a busy replica needs besides its index and its cached values.
const OTHER_BYTES: u64 = 1 << 30;

/// The count from which writers are refused. An eighth more still fits, for the writes that must be finished.
pub(crate) fn max_keys(memory: u64, cache: u64) -> u64 {
    (memory - (OTHER_BYTES + cache).min(memory / 2)) / KEY_BYTES / 9 * 8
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
    assert!((500_000_000..560_000_000).contains(&max_keys(32_000_000_000, 64 << 20)));
}
