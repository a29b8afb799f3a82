//! The bulk commands as parts of shell pipelines and containers.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use super::*;

/// Runs a bash script in which `quorate` talks to `cluster`.
pub fn shell(cluster: &TestCluster, script: &str) -> Output {
    let script = format!("quorate() {{ \"$0\" \"$@\"; }}\n{script}");
    let mut bash = Command::new("bash");
    bash.args(["-e", "-c", &script, env!("CARGO_BIN_EXE_quorate")]).current_dir(&cluster.dir);
    bash.env("QUORATE_CONFIG", cluster.config()).output().unwrap()
}

#[test]
fn import_refuses_an_export_that_failed_or_was_cut_anywhere() {
    let (mut old, new) = (TestCluster::start(2), TestCluster::start(1));
    let (expected, here) = (fill(&old), new.dir.path());
    let whole = succeeds(quorate(&old, here, "export -"));
    let mut broken = vec![shell(&old, "quorate export - --config missing").stdout];
    during_an_outage(&mut old, |old| broken.push(quorate(old, here, "export -").stdout));
    plant_a_late_obstacle(&old);
    broken.push(quorate(&old, here, "export -").stdout);
    assert!(broken[2].len() > 1000);
    let line_end = whole.match_indices('\n').nth(17).unwrap().0;
    let cuts = [line_end - 1, line_end, line_end + 1, line_end + 5, whole.len() - 2];
    broken.extend(cuts.map(|end| whole.as_bytes()[..end].to_vec()));

    for export in &broken {
        fs::write(here.join("broken"), export).unwrap();
        fails(quorate(&new, here, "import broken"), "failed or was cut short");
    }
    assert!(contents(&new).is_empty());
    for export in &broken {
        fs::write(here.join("broken"), export).unwrap();
        fails(shell(&new, "cat broken | quorate import -"), "failed or was cut short");
    }
    fs::write(here.join("whole"), whole).unwrap();
    succeeds(shell(&new, "cat whole whole | sort | quorate import -"));
    assert!(contents(&new) == expected);
}

#[test]
fn import_refuses_an_export_that_has_lost_lines() {
    let (old, new) = (TestCluster::start(1), TestCluster::start(1));
    let (expected, here) = (fill(&old), new.dir.path());
    succeeds(quorate(&old, here, "export whole"));
    for loss in ["100d", "100s/.*//", "1d", "1,100d"] {
        fails(shell(&new, &format!("sed '{loss}' whole > e; quorate import e")), "has lost");
    }
    assert!(contents(&new).is_empty());
    fails(shell(&new, "sed 100d whole | quorate import -"), "has lost");
    fails(shell(&new, "sed 100d whole | cat - whole | sort | quorate import -"), "has lost");

    let unmarked = r#"sed -E '100d; s/,"export_(start|end)":\w+//' whole"#;
    let of_0_4_0 = r#"sed -E 's/("export_end":)\w+/\1true/' whole"#;
    for export in [unmarked, of_0_4_0] {
        succeeds(shell(&new, &format!("{export} > e; quorate import e")));
    }
    assert!(contents(&new) == expected);
}

#[test]
fn an_export_that_was_killed_before_its_first_line_is_not_taken_for_an_empty_one() {
    let cluster = TestCluster::start(1);
    // Nobody writes to this configuration, so the export waits until it is killed.
    let killed = "timeout -s KILL 0.2 \"$0\" export - --config fifo";
    succeeds(shell(&cluster, &format!("mkfifo fifo; {killed} > killed || true")));
    let through_a_variable = r#"echo "$(cat killed)" > blank; quorate import blank"#;
    for script in
        [&format!("{killed} | quorate import -"), "quorate import killed", through_a_variable]
    {
        fails(shell(&cluster, script), "the input is empty");
    }
    let empty = "quorate export - | sort | quorate import -; quorate export e; quorate import e";
    assert_eq!(succeeds(shell(&cluster, empty)).matches("Imported 0 keys").count(), 2);
}

#[test]
fn an_export_goes_to_any_pipe_whatever_its_size() {
    let cluster = TestCluster::start(1);
    for count in 0..3 {
        let script = "quorate export - > dash; quorate export /dev/stdout > redirected
            quorate export /dev/stdout | cat > piped; quorate export >(cat > substituted); wait $!
            quorate export file; quorate export /dev/null
            for each in redirected piped substituted file; do cmp dash $each; done
            quorate import file; rm file; wc -l < dash";
        assert!(succeeds(shell(&cluster, script)).starts_with(&format!("{count}\n")));
        cluster.client().put(count.to_string(), "v").wait().unwrap();
    }
}

#[test]
fn a_reader_may_leave_a_listing_early_but_not_an_export() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    let puts: Vec<_> = (0..300).map(|n| client.put(format!("{n:01000}"), "")).collect();
    puts.into_iter().for_each(|put| _ = put.wait().unwrap());
    assert_eq!(succeeds(shell(&cluster, "set -o pipefail; quorate list | head -c 1")), "0");
    let export = shell(&cluster, "set -o pipefail; quorate export - | head -c 1");
    assert_eq!(export.status.code(), Some(2));
}

#[test]
fn each_listed_name_reaches_its_key() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    let names: [&[u8]; 11] = [
        b"a\\b",
        b"a\tb",
        b"a\\tb",
        b"a\nb",
        b"a\0b",
        b"\xff",
        b"",
        b" a ",
        b"-h",
        b"100%",
        b"quorate-escaped:a%09b",
    ];
    names.iter().for_each(|name| _ = client.put(name, name).wait().unwrap());
    let listing = succeeds(quorate(&cluster, cluster.dir.path(), "list"));
    let get = |line: &str| {
        let mut get = command(&cluster, cluster.dir.path(), "get --raw");
        get.arg(OsStr::from_bytes(line.as_bytes())).output().unwrap().stdout
    };
    let mut values: Vec<_> = listing.lines().map(get).collect();
    values.sort();
    assert_eq!(values, Vec::from_iter(contents(&cluster).into_keys()));

    succeeds(shell(&cluster, r#"quorate list | while read -r name; do quorate del "$name"; done"#));
    assert_eq!(contents(&cluster), Contents::new());
}

#[test]
fn a_revoked_credential_is_bad_input_and_not_an_outage() {
    let cluster = TestCluster::start(1);
    let (here, access) = (cluster.dir.path(), cluster.owner.issue(Role::Reader, None));
    fs::remove_file(here.join("app.credential")).unwrap();
    access.save(&here.join("app.credential")).unwrap();
    cluster.owner.save(&here.join("owner")).unwrap();
    succeeds(quorate(&cluster, here, "namespace revoke app.credential --owner owner"));
    for line in ["list", "export -", "export e"] {
        let output = quorate(&cluster, here, line);
        assert_eq!(output.status.code(), Some(2), "{line}");
        fails(output, "revoked");
    }
}

#[test]
fn a_backup_takes_a_new_file_system_and_checks_tmpdir_first() {
    let cluster = TestCluster::start(1);
    let backup = "quorate backup b --recipient key.pub";
    succeeds(shell(&cluster, "quorate backup-key key; mkdir -p b/lost+found"));
    fails(shell(&cluster, &format!("TMPDIR=missing {backup}")), "TMPDIR");
    succeeds(shell(&cluster, &format!("{backup}; quorate restore b --identity key")));
}

#[test]
fn json_that_is_not_one_object_a_line_is_named() {
    let cluster = TestCluster::start(1);
    for (text, cause) in [
        ("{\n  \"key\": \"k\",\n  \"value\": \"v\"\n}\n", "indented"),
        ("[\n  {\"key\": \"k\", \"value\": \"v\"}\n]\n", "array"),
        ("{\"key\":\"k\",\"value\":\"v\"}\r{\"key\":\"l\",\"value\":\"v\"}\r", "LF or CRLF"),
        (
            "{\"key\":\"k\",\"value\":\"\",\"export_start\":true}\n{\"export_end\":true,}\n",
            "2: trailing comma",
        ),
    ] {
        fs::write(cluster.dir.path().join("in"), text).unwrap();
        fails(quorate(&cluster, cluster.dir.path(), "import in"), cause);
    }
}

/// The kernel drops a signal that process 1 has no handler for.
#[test]
#[ignore = "needs user namespaces; tests/run runs it"]
fn a_backup_that_is_process_1_stops_on_sigterm() {
    let mut cluster = TestCluster::start(1);
    let here = cluster.dir.path().to_owned();
    succeeds(quorate(&cluster, &here, "backup-key key"));
    // Servers that accept and never answer keep it waiting.
    cluster.servers.iter_mut().for_each(|server| server.stop());
    let listen = |server: &cluster::Server| std::net::TcpListener::bind(server.config.listen);
    let _silent: Vec<_> = cluster.servers.iter().map(|server| listen(server).unwrap()).collect();
    let mut unshare = Command::new("unshare");
    unshare.args(["-r", "--pid", "--fork", "--kill-child", env!("CARGO_BIN_EXE_quorate")]);
    unshare.args("--config client.toml backup b --recipient key.pub".split(' '));
    let mut parent = unshare.current_dir(&here).stderr(Stdio::null()).spawn().unwrap();
    let began = Instant::now();
    while !here.join("b").exists() {
        assert!(began.elapsed() < cluster::PATIENCE && parent.try_wait().unwrap().is_none());
        std::thread::sleep(Duration::from_millis(10));
    }
    let child = fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.id())).unwrap();
    kill_process(Pid::from_raw(child.trim().parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    assert_eq!(parent.wait().unwrap().code(), Some(143));
}

#[test]
fn a_stream_saves_no_cursor_past_lines_that_its_reader_never_took() {
    let cluster = TestCluster::start(1);
    cluster.client().put("k", "v").wait().unwrap();
    let follow = |cursor| format!("quorate changes --cursor {cursor} --until-now");
    let gives_the_key =
        |cursor| succeeds(shell(&cluster, &follow(cursor))).contains(r#""key":"k""#);
    // A stream repeats the writes that the watermark has yet to pass.
    while gives_the_key("other") {
        std::thread::sleep(Duration::from_millis(500));
    }
    // The reader takes one byte, and dies.
    shell(&cluster, &format!("{} | {{ read -rn 1; sleep 2; }}", follow("c")));
    assert!(gives_the_key("c"));
}

#[test]
fn a_second_stream_on_one_cursor_is_refused_and_leaves_the_output_alone() {
    let cluster = TestCluster::start(1);
    let here = cluster.dir.path();
    let mut first = super::points::Running::start(&cluster, here, "changes --cursor c");
    first.until(|| here.join("c").exists());
    let (second, open) = ("quorate changes --cursor c --until-now >> out", r#"{"key":"being writ"#);
    fs::write(here.join("out"), open).unwrap();
    fails(shell(&cluster, second), "another stream");
    assert_eq!(fs::read_to_string(here.join("out")).unwrap(), open);
    drop(first);
    succeeds(shell(&cluster, second));
}
