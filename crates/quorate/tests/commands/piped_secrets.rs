//! Secrets that are made and used with no file of their own.

use std::fs;
use std::path::Path;

use rustix::process::Signal;

use crate::harness::{Background, Dev, Ran, command, empty, eventually, finish, kill, signal};

fn piped(dev: &Dev, line: &str, secret: &str) -> Ran {
    finish(&mut dev.command(line), secret.as_bytes())
}

/// The one line that the command prints.
fn secret_of(ran: &Ran) -> String {
    let secret = ran.ok();
    assert!(quorate_files::holds_secret(&secret) && !secret.contains('\n'));
    assert!(!ran.stderr.contains(&secret));
    secret
}

fn take(file: &Path) -> String {
    let secret = fs::read_to_string(file).unwrap();
    fs::remove_file(file).unwrap();
    secret
}

#[test]
fn a_namespace_lives_with_all_its_secrets_in_pipes() {
    let dev = Dev::start("--gateways 0");
    for kind in ["", "--operator"] {
        let made = dev.run(&format!("keygen - {kind}"));
        let shown = piped(&dev, &format!("keygen - --show {kind}"), &secret_of(&made));
        assert_eq!(shown.ok(), made.stderr.trim());
    }
    let operator = take(&dev.path("cluster/operator/operator.key"));
    let created = piped(&dev, "namespace create - --key - --json", &operator);
    let (owner, id) = (secret_of(&created), created.stderr.split('"').nth(3).unwrap());
    // It needs the key twice.
    piped(&dev, &format!("namespace quota {id} 1GiB --key -"), &operator).ok();

    let issue = || piped(&dev, "namespace issue - --owner - --role writer", &owner);
    let (kept, lost) = (issue(), issue());
    let [kept_key, lost_key] = [&kept, &lost].map(|it| it.stderr.lines().last().unwrap());
    let config =
        "map_file = 'cluster/operator/cluster.map'\ncredential_command = ['printenv', 'SECRET']";
    fs::write(dev.path("app.toml"), config).unwrap();
    let app = |credential: &Ran, line: &str, input: &str| {
        let mut command = dev.command(&format!("--config app.toml {line}"));
        finish(command.env("SECRET", secret_of(credential)), input.as_bytes())
    };
    app(&lost, "put key value", "").ok();
    piped(&dev, &format!("namespace revoke {lost_key} --owner -"), &owner).ok();
    piped(&dev, &format!("namespace rotate --keep {kept_key} --owner /dev/stdin"), &owner).ok();
    app(&lost, "get key", "").fails(2, "revoked");
    assert!(piped(&dev, "namespace credentials --owner -", &owner).ok().contains("revoked"));

    let identity = secret_of(&dev.run("backup-key -"));
    let recipient = piped(&dev, "backup-key --show -", &identity).ok();
    app(&kept, "backup copy --recipient -", &recipient).ok();
    app(&kept, "del key", "").ok();
    app(&kept, "restore copy --identity -", &identity).ok();
    assert_eq!(app(&kept, "get key", "").ok(), "value");

    // A pipe gives the credential only once.
    let config = "map_file = 'cluster/operator/cluster.map'\ncredential_file = '/dev/stdin'";
    fs::write(dev.path("piped.toml"), config).unwrap();
    dev.run("backup-key key").ok();
    for line in ["backup again --recipient key.pub", "restore again --identity key"] {
        piped(&dev, &format!("--config piped.toml {line}"), &secret_of(&kept)).ok();
    }
    take(&dev.path("key"));

    for entry in fs::read_dir(dev.dir()).unwrap() {
        quorate_files::spare_secret(&entry.unwrap().path()).unwrap();
    }
}

#[test]
fn a_server_gets_its_key_from_a_command() {
    let dev = Dev::start("--gateways 0");
    let node = &dev.manifest().nodes[0];
    kill(node.pid);
    let config = Path::new(node.command.last().unwrap());
    let key = take(&config.with_file_name("node.key"));
    let text = fs::read_to_string(config).unwrap();
    let others =
        String::from_iter(text.split_inclusive('\n').filter(|it| !it.starts_with("key_file")));
    let command = |verb: &str| {
        let mut command = dev.command(&format!("{verb} --config {}", config.display()));
        command.env("SECRET", &key);
        command
    };
    let both = format!("key_command = 'false'\n{text}");
    for (text, cause) in
        [(&both, "exactly one"), (&format!("key_command = 'false'\n{others}"), "failed")]
    {
        fs::write(config, text).unwrap();
        finish(&mut command("serve"), b"").fails(2, cause);
    }
    fs::write(config, format!("key_command = ['printenv', 'SECRET']\n{others}")).unwrap();
    let running = Background::start(&mut command("serve"), &node.log);
    eventually("it votes", || dev.status_of(&node.name)["state"] == "voting");
    drop(running);

    // Its key outlives its disk, so the record of its first format must too.
    for is_repeated in [false, true] {
        empty(&node.data_dir);
        let formatted = finish(&mut command("format"), b"");
        assert_eq!(formatted.stderr.contains("formatted before"), is_repeated, "{formatted:?}");
    }
}

#[test]
fn a_server_stops_while_the_command_of_its_key_hangs() {
    let dir = tempfile::tempdir().unwrap();
    // The command ends only with the test.
    let config = r#"
        key_command = ["sh", "-c", "touch asked; while [ -e asked ]; do sleep 0.1; done"]
        map_file = "map"
        data_dir = "data"
        runtime_dir = "run"
        listen = "127.0.0.1:0"
    "#;
    fs::write(dir.path().join("replica.toml"), config).unwrap();
    let mut serve = command(dir.path(), "serve --config replica.toml");
    let mut server = Background::start(&mut serve, &dir.path().join("log"));
    eventually("it asks for its key", || dir.path().join("asked").exists());
    signal(server.0.id(), Signal::TERM);
    // If the test fails, this ends the command before the server is waited for.
    let _dir = dir;
    eventually("it ends", || server.0.try_wait().unwrap().is_some());
    assert_eq!(server.0.wait().unwrap().code(), Some(0));
}
