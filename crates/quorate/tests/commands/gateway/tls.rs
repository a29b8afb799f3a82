//! The gateway's certificates, and callers that use TLS.

use std::fs;
use std::process::Command;

use super::{Gateway, patient_gateway};
use crate::harness::{Dev, finish, shift_clock};

const FLAGS: &str = "--tls-cert cert --tls-key key";

/// Replaces the files `key` and `cert`, by a clock that is off by `offset`.
pub(super) fn issue(dev: &Dev, name: &str, offset: &str) {
    let line = format!(
        "req -x509 -days 30 -subj /CN={name} -newkey ed25519 -nodes \
         -keyout key -out cert -addext subjectAltName=IP:127.0.0.1"
    );
    let mut openssl = Command::new("openssl");
    finish(shift_clock(&mut openssl, offset).args(line.split(' ')).current_dir(dev.dir()), b"")
        .ok();
}

fn serves(gateway: &Gateway, name: &str) -> bool {
    let mut openssl = Command::new("openssl");
    let shown = finish(openssl.args(["s_client", "-connect", &gateway.address.to_string()]), b"");
    String::from_utf8_lossy(&shown.stdout).contains(name)
}

#[test]
fn a_renewed_certificate_is_served_to_new_connections() {
    let dev = Dev::start("--gateways 0");
    issue(&dev, "first-name", "+0");
    let gateway = Gateway::with(&dev, "gateway.log", FLAGS);
    issue(&dev, "second-name", "+0");
    assert!(serves(&gateway, "first-name"));
    gateway.reload(&dev, "read the TLS certificate again");
    assert!(serves(&gateway, "second-name"));
    fs::write(dev.path("key"), "cut short").unwrap();
    gateway.reload(&dev, "keeping the old TLS certificate");
    assert!(serves(&gateway, "second-name"));
    issue(&dev, "third-name -addext 2.25.329800735698586629295641978511506172918=ASN1:NULL", "+0");
    gateway.reload(&dev, " TLS certificate");
    assert!(serves(&gateway, "third-name"));
}

#[test]
fn a_certificate_that_is_not_valid_today_replaces_no_other() {
    let dev = Dev::start("--gateways 0");
    issue(&dev, "first-name", "+0");
    let gateway = Gateway::with(&dev, "gateway.log", FLAGS);
    for (offset, cause) in [("-31d", "expired at"), ("+1d", "is not valid before")] {
        issue(&dev, "second-name", offset);
        gateway.reload(&dev, cause);
        assert!(serves(&gateway, "first-name"));
    }
}

#[test]
fn a_chain_replaces_another_only_if_its_intermediate_is_valid_today() {
    let dev = Dev::start("--gateways 0");
    issue(&dev, "first-name", "+0");
    let gateway = Gateway::with(&dev, "gateway.log", FLAGS);
    for (offset, served) in [("-31d", "first-name"), ("+1d", "first-name"), ("+0", "second-name")] {
        issue(&dev, "intermediate", offset);
        for file in ["cert", "key"] {
            fs::rename(dev.path(file), dev.path(&format!("issuer-{file}"))).unwrap();
        }
        issue(&dev, "second-name -CA issuer-cert -CAkey issuer-key", "+0");
        let chain = ["cert", "issuer-cert"].map(|file| fs::read(dev.path(file)).unwrap());
        fs::write(dev.path("cert"), chain.concat()).unwrap();
        gateway.reload(&dev, " TLS certificate");
        assert!(serves(&gateway, served), "{offset}");
    }
    let log = fs::read_to_string(dev.path("gateway.log")).unwrap();
    assert!(log.contains("certificate 2 of the chain expired at"), "{log}");
}

/// The longer pipeline fills the connection, which then finds the end as it reads ahead.
#[test]
fn a_pipeline_is_answered_after_a_half_close_without_close_notify() {
    let dev = Dev::start("--gateways 0");
    issue(&dev, "gateway", "+0");
    let gateway = patient_gateway(&dev, "gateway", FLAGS);
    for count in [500, 10_000] {
        let pipeline = String::from_iter((0..count).map(|key| format!("INCR {count}.{key}\r\n")));
        let peer = format!("OPENSSL:{},verify=0,shut-down", gateway.address);
        fs::write(dev.path("pipeline"), pipeline).unwrap();
        let mut socat = Command::new("socat");
        socat.args(["-t", "600", "OPEN:pipeline!!STDOUT", &peer]).current_dir(dev.dir());
        let replies = String::from_utf8(finish(&mut socat, b"").stdout).unwrap();
        assert_eq!(replies.matches(":1\r\n").count(), count);
    }
}
