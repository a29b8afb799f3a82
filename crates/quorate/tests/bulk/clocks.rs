//! The times of restore points, beside clocks that jump.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use quorate_member::{Machine, Output as Action};
use quorate_protocol::time::{Now, SECOND};
use quorate_protocol::wire::Reply;
use quorate_replica::Replica;

use super::cluster::{Meddled, Meddler};
use super::points::{Running, follow, next_point, points, restored, with_a_key};
use super::*;

/// Shows each reply to a function, which may change it.
#[derive(Clone)]
struct Observer<F>(F);

impl<F: Fn(&mut Reply)> Meddler for Observer<F> {
    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Action>) {
        let earlier = outputs.len();
        replica.poll(now, outputs);
        for output in &mut outputs[earlier..] {
            if let Action::Reply(_, reply) = output {
                self.0(reply);
            }
        }
    }
}

fn observe(cluster: &mut TestCluster, see: impl Fn(&mut Reply) + Clone + Send + Sync + 'static) {
    for at in 0..cluster.servers.len() {
        let observer = Observer(see.clone());
        cluster.servers[at].start(move |replica| Meddled(replica, observer.clone()));
        cluster.wait_until_voting();
    }
}

#[test]
fn a_clock_that_jumps_during_a_step_neither_prunes_nor_misdates_a_point() {
    let mut cluster = with_a_key(1);
    let (clock, is_armed) = (cluster.dir.path().join("clock"), Arc::new(AtomicBool::new(false)));
    let (path, lock) = (clock.clone(), Arc::new(std::sync::Mutex::new(())));
    let set_clock = move |shift: &str| {
        let _turn = lock.lock();
        fs::write(path.with_extension("next"), shift).unwrap();
        fs::rename(path.with_extension("next"), &path).unwrap();
    };
    set_clock("+0");
    let (set, armed) = (set_clock.clone(), is_armed.clone());
    observe(&mut cluster, move |reply| {
        if matches!(reply, Reply::Listed { .. }) && armed.swap(false, Relaxed) {
            set("+30d");
        }
    });
    let line = "backup b --recipient key.pub --follow --every 500ms --keep 7d";
    let mut line = command(&cluster, cluster.dir.path(), line);
    shift_clock(&mut line, "").env_remove("FAKETIME").env("FAKETIME_NO_CACHE", "1");
    let mut backup = Running(line.env("FAKETIME_TIMESTAMP_FILE", &clock).spawn().unwrap());
    let first = next_point(&cluster, &mut backup);
    for value in ["1", "2", "3"] {
        cluster.client().put("k", value).wait().unwrap();
        is_armed.store(true, Relaxed);
        backup.until(|| fs::read_to_string(&clock).unwrap() == "+30d");
        std::thread::sleep(Duration::from_secs(1));
        set_clock("+0");
        next_point(&cluster, &mut backup);
    }
    let points = points(&cluster);
    assert!(points.iter().any(|it| it.0 == first), "{points:?}");
    assert!(points.iter().all(|it| it.1 <= Now::read().wall), "{points:?}");
}

/// Release 0.5.0 made such points after a jump of one clock. Here all clocks are wrong for one point.
#[test]
fn a_backup_with_misdated_points_restores_each_and_goes_on_with_right_times() {
    let (mut cluster, target) = (with_a_key(1), TestCluster::start(1));
    let is_wrong = Arc::new(AtomicBool::new(false));
    let wrong = is_wrong.clone();
    observe(&mut cluster, move |reply| {
        if let Reply::Found { found, .. } = reply
            && wrong.load(Relaxed)
        {
            found.clock += 3600 * SECOND;
        }
    });
    let (client, here) = (cluster.client(), cluster.dir.path());
    let held =
        |options: &str| restored(&cluster, &target, options).get("k").wait().unwrap().unwrap();
    client.put("k", "before").wait().unwrap();
    let before = next_point(&cluster, &mut follow(&cluster, ""));

    let content = quorate_client::Content {
        deadline: Some(Now::read().wall + 1800 * SECOND),
        ..quorate_client::Content::string("during")
    };
    // The misdated point is later than this deadline, which has not passed.
    client.put_content("k", content).wait().unwrap();
    is_wrong.store(true, Relaxed);
    let mut line = command(&cluster, here, "backup b --recipient key.pub --follow --every 500ms");
    let during = next_point(&cluster, &mut Running(shift_clock(&mut line, "+1h").spawn().unwrap()));
    is_wrong.store(false, Relaxed);
    let present = || humantime::format_rfc3339_micros(std::time::SystemTime::now());
    let line = format!("restore b --identity key --merge --at {}", present());
    fails(quorate(&cluster, here, &line), "a clock is or was wrong");

    client.put("k", "after").wait().unwrap();
    let (began, mut backup) = (Now::read().wall, follow(&cluster, ""));
    backup.until(|| {
        points(&cluster).last().is_some_and(|it| (began..Now::read().wall).contains(&it.1))
    });
    drop(backup);
    assert_eq!(held(&format!(" --at {}", present())), b"after");
    assert_eq!(held(&format!(" --at {before}")), b"before");
    assert_eq!(held(&format!(" --at {during}")), b"during");
    assert_eq!(held(""), b"after");

    let mut backup = follow(&cluster, " --keep 1s");
    backup.until(|| points(&cluster).first().is_some_and(|it| it.1 >= began));
}
