//! Restores of some of a backup's keys, and long ones that resume.

use quorate_client::collections::List;
use quorate_client::{Entry, Id, Loader};
use quorate_member::{Event, Machine, Output as Action};
use quorate_protocol::time::Now;
use quorate_protocol::wire::Request;
use quorate_replica::Replica;

use super::cluster::{Meddled, Meddler};
use super::pipes::shell;
use super::points::{Running, element};
use super::snapshots::put_all;
use super::*;

fn text(cluster: &TestCluster) -> String {
    let pair =
        |(name, value): (Vec<u8>, Vec<u8>)| String::from_utf8([name, value].join(&b'=')).unwrap();
    Vec::from_iter(contents(cluster).into_iter().map(pair)).join(" ")
}

#[test]
fn a_restore_of_some_prefixes_leaves_every_other_key_alone() {
    let cluster = TestCluster::start(2);
    let script = "for k in ann/a ann/b anna/a bob/a eve/a; do quorate put $k 1; done
        quorate backup-key key; quorate backup b --recipient key.pub
        for k in ann/a ann/c anna/a bob/a; do quorate put $k 2; done; quorate del ann/b; quorate del eve/a";
    succeeds(shell(&cluster, script));
    let restore = |options| shell(&cluster, &format!("quorate restore b --identity key {options}"));
    fails(restore("--prefix ann/"), "--overwrite");
    fails(restore("--prefix '' --overwrite"), "it is empty");
    assert!(succeeds(restore("--prefix ann/ --overwrite")).contains("Restored 2 keys"));
    assert_eq!(text(&cluster), "ann/a=1 ann/b=1 anna/a=2 bob/a=2");
    succeeds(restore("--exclude eve/ --exclude bob/ --merge"));
    assert_eq!(text(&cluster), "ann/a=1 ann/b=1 anna/a=1 bob/a=2");
}

#[test]
fn a_prefix_that_matches_no_name_is_refused_before_any_write() {
    let cluster = TestCluster::start(1);
    let script = "for k in balance/eve balance/ann; do quorate put $k 1; done
        quorate backup-key key; quorate backup b --recipient key.pub
        quorate del balance/eve; quorate put balance/ann 2; quorate put new/bob 2";
    succeeds(shell(&cluster, script));
    let restore =
        |options: &str| shell(&cluster, &format!("quorate restore b --identity key {options}"));
    for mode in ["", "--merge", "--overwrite", "--overwrite --shard 1/2", "--shard 2/2"] {
        for slip in ["--exclude eve/", "--prefix ann/"] {
            fails(
                restore(&format!("{mode} {slip} --prefix balance/")),
                &format!("matches {slip}."),
            );
        }
        fails(restore(&format!("{mode} --prefix balance/a --exclude bal")), "matches --prefix");
    }
    fails(restore("--merge --prefix new/"), "matches --prefix");
    assert_eq!(text(&cluster), "balance/ann=2 new/bob=2");

    // A name of another shard counts, and so does one that only the namespace has.
    for shard in 1..=2 {
        succeeds(restore(&format!(
            "--overwrite --exclude balance/eve --exclude new/ --shard {shard}/2"
        )));
    }
    assert_eq!(text(&cluster), "balance/ann=1 new/bob=2");
    succeeds(restore("--merge --exclude eve/ --allow-unmatched"));
    assert_eq!(text(&cluster), "balance/ann=1 balance/eve=1 new/bob=2");
}

#[test]
fn an_overwrite_that_deletes_all_keys_of_a_prefix_is_not_refused_halfway() {
    let cluster = TestCluster::start(1);
    let script = "quorate put ann/a 1; quorate backup-key key; quorate backup b --recipient key.pub
        quorate put ann/a 2; quorate put new/a 2";
    succeeds(shell(&cluster, script));
    let restore = |options: &str| {
        let line = "quorate restore b --identity key --overwrite --prefix ann/ --prefix new/";
        shell(&cluster, &format!("{line} {options}"))
    };
    // The first run fails at this record, after its deletes.
    let thief = rubbish_writer(&cluster);
    thief.put("obstacle", "rubbish").wait().unwrap();
    assert!(!restore("").status.success());
    assert_eq!(cluster.client().get("new/a").wait().unwrap(), None);
    thief.delete("obstacle").wait().unwrap();
    succeeds(restore("--skip-unreadable"));

    cluster.client().put("new/a", "3").wait().unwrap();
    for shard in ["1/2", "2/2"] {
        fails(restore(&format!("--skip-unreadable --shard {shard}")), "--allow-unmatched");
    }
    assert_eq!(cluster.client().get("new/a").wait().unwrap(), Some("3".into()));
}

#[test]
fn shards_restore_each_key_once() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(2));
    let (expected, here) = (fill(&old), old.dir.path());
    succeeds(shell(&old, "quorate backup-key key; quorate backup b --recipient key.pub"));
    let shard =
        |number| format!("restore b --identity key{} --json --shard {number}/3", signer(&old));
    let said = succeeds(quorate(&new, here, &shard(2)));
    let some = contents(&new).len();
    assert!((500..800).contains(&some) && said.contains(&format!(r#""keys":{some},"#)), "{said}");
    let others = [1, 3].map(|number| Running::start(&new, here, &shard(number)));
    others.into_iter().for_each(|mut it| assert!(it.0.wait().unwrap().success()));
    assert!(contents(&new) == expected);
}

#[test]
fn a_shard_of_the_same_namespace_reads_only_the_parts_that_it_needs() {
    let cluster = TestCluster::start(1);
    let (client, here, _) = (cluster.client(), cluster.dir.path(), fill(&cluster));
    for number in 0..12 {
        let list = List::new(format!("list{number}"));
        client.execute(list.push_back((number..number + 20).map(element))).wait().unwrap();
    }
    let expected = contents(&cluster);
    // Recent writes would all be in a step, which every shard reads.
    super::exports::let_writes_age(&cluster);
    succeeds(shell(&cluster, "quorate backup-key key"));
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub --shard 2/2"));
    let seconds = files(&here.join("b"), "part-");
    succeeds(quorate(&cluster, here, "backup b --recipient key.pub --shard 1/2"));
    let first_half = |name: &Vec<u8>| client.id(name).0[0] < 128;
    let restore = |shard| {
        let some = expected.keys().filter(|name| first_half(name) == (shard == 1));
        some.for_each(|name| _ = client.delete(name).wait().unwrap());
        quorate(&cluster, here, &format!("restore b --identity key --shard {shard}/2"))
    };
    succeeds(restore(2));
    assert!(contents(&cluster) == expected);

    // Pages are needed wherever they lie.
    let identity = fs::read_to_string(here.join("key")).unwrap();
    let identity: age::pq::Identity = identity.trim().parse().unwrap();
    let has_keys = |path: &&PathBuf| {
        let plaintext = age::decrypt(&identity, &fs::read(path).unwrap()).unwrap();
        plaintext.windows(5).any(|it| it == b"user/")
    };
    let spoiled = Vec::from_iter(seconds.iter().filter(has_keys));
    spoiled.iter().for_each(|it| fs::write(it, vec![0; fs::read(it).unwrap().len()]).unwrap());
    succeeds(restore(1));
    assert!(contents(&cluster) == expected);
    // A shard that replaces keys would leave a namespace which the others can't complete.
    let own = expected.keys().find(|name| first_half(name)).unwrap();
    client.put(own, "live").wait().unwrap();
    for option in ["--overwrite", "--merge"] {
        let line = format!("restore b --identity key --shard 1/2 {option}");
        fails(quorate(&cluster, here, &line), "damaged");
        assert_eq!(client.get(own).wait().unwrap(), Some("live".into()));
    }
    fails(restore(2), "damaged");
    fs::remove_file(spoiled[0]).unwrap();
    fails(restore(1), "is missing");
}

#[test]
fn a_check_gets_only_the_keys_whose_lists_do_not_show_the_loaders_writes() {
    let cluster = TestCluster::start(2);
    let client = cluster.client();
    let mut loader = Loader::new(&client);
    loader.remember(cluster.dir.path());
    for number in 0..300 {
        let entry = Entry { name: format!("k{number}").into(), ..Entry::default() };
        if number % 2 == 0 { loader.put(entry) } else { loader.put_if(entry, |_| true) }.unwrap();
    }
    loader.drain().unwrap();
    let known = loader.take_written().unwrap().unwrap();
    ["k1", "k2", "new"].iter().for_each(|name| _ = client.put(name, "").wait().unwrap());
    client.delete("k3").wait().unwrap();
    // A member that lags may be among the first to finish its list.
    let began = std::time::Instant::now();
    loop {
        let mut scan = client.scan().without(&known);
        let found = std::iter::from_fn(|| scan.wait_next()).map(|it| it.unwrap().name);
        let found = std::collections::BTreeSet::from_iter(found);
        assert!(["k1", "k2", "new"].iter().all(|name| found.contains(name.as_bytes())));
        assert_eq!(found.len() as u64 + scan.confirmed(), 300);
        if found.len() == 3 {
            break;
        }
        assert!(began.elapsed() < cluster::PATIENCE, "it has got {} keys", found.len());
    }
}

/// Counts the requests for lists and the writes that it has had, and answers nothing else differently.
#[derive(Clone, Default)]
struct Watch(std::sync::Arc<std::sync::Mutex<Vec<Option<Id>>>>);

impl Meddler for Watch {
    fn handle(&mut self, replica: &mut Replica, now: Now, event: Event) {
        match &event {
            Event::Request(_, Request::List { .. }) => self.0.lock().unwrap().push(None),
            Event::Request(_, Request::Write { batch, .. }) => {
                self.0.lock().unwrap().extend(batch.writes.iter().map(|it| Some(it.0)));
            }
            _ => {}
        }
        replica.handle(now, event);
    }

    fn poll(&mut self, replica: &mut Replica, now: Now, outputs: &mut Vec<Action>) {
        replica.poll(now, outputs);
    }
}

#[test]
fn a_long_restore_resumes_before_it_reads_the_namespace_and_trusts_no_key_that_has_gone() {
    const KEYS: usize = 400;
    let (old, mut new) = (TestCluster::start(1), TestCluster::start(1));
    let (here, watch) = (old.dir.path(), Watch::default());
    put_all(&old.client(), "large", KEYS, &[b'0'; 256 << 10]);
    succeeds(shell(&old, "quorate backup-key key; quorate backup b --recipient key.pub"));
    let own = watch.clone();
    new.servers[0].start(move |replica| Meddled(replica, own.clone()));
    new.wait_until_voting();
    let line = format!("restore b --identity key{} --checkpoint place", signer(&old));
    Running::start(&new, here, &line).until(|| here.join("place").exists());
    let (place, written) = (fs::read(here.join("place")).unwrap(), contents(&new));

    watch.0.lock().unwrap().clear();
    assert!(succeeds(quorate(&new, here, &line)).contains("Resuming after"));
    let seen = std::mem::take(&mut *watch.0.lock().unwrap());
    let writes = seen.iter().flatten().collect::<std::collections::BTreeSet<_>>().len();
    assert!(writes < KEYS / 2 && seen.is_sorted_by_key(Option::is_none), "{writes} writes");
    assert!(contents(&new) == contents(&old) && !here.join("place").exists());

    fs::write(here.join("place"), place).unwrap();
    written.keys().for_each(|name| _ = new.client().delete(name).wait().unwrap());
    assert!(succeeds(quorate(&new, here, &line)).contains("begins anew"));
    assert!(contents(&new) == contents(&old));
}
