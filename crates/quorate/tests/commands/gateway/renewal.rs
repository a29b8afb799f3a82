//! A SIGHUP during an outage, when neither credential can be tried.

use std::fs;

use rustix::process::Signal;

use super::Peer;
use crate::harness::{Dev, eventually, signal};

#[test]
fn a_credential_is_taken_only_once_it_has_read() {
    let dev = Dev::start("--gateways 0");
    let owner = "--owner cluster/client/dev.owner";
    for name in ["revoked", "good"] {
        dev.run(&format!("namespace issue {name} {owner} --role writer")).ok();
    }
    dev.run(&format!("namespace revoke revoked {owner}")).ok();
    let gateway = super::patient_gateway(&dev, "gateway", "");
    let mut peer = Peer::connect(gateway.address);
    let logged = |text| fs::read_to_string(dev.path("gateway.log")).unwrap().matches(text).count();

    let turns = [("revoked", "keeping the old credential"), ("good", "using the new credential")];
    for (turn, (name, verdict)) in turns.into_iter().enumerate() {
        fs::copy(dev.path(name), dev.path("gateway.credential")).unwrap();
        super::signal_two(&dev, Signal::STOP);
        signal(gateway.process.0.id(), Signal::HUP);
        eventually("it has tried both", || {
            logged("neither credential") + logged("using the new credential") > turn
        });
        super::signal_two(&dev, Signal::CONT);
        assert_eq!(logged("neither credential"), turn + 1);
        eventually(verdict, || logged(verdict) == 1);
        assert_eq!(peer.ask("INCR n"), format!(":{}", turn + 1));
    }
}
