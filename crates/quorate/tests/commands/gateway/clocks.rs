//! A gateway whose clock is wrong.

use quorate_protocol::time::{MILLISECOND, Now};

use super::{Gateway, Peer};
use crate::harness::Dev;

#[test]
fn a_deadline_in_the_recent_past_deletes_its_key_for_the_commands_behind_it() {
    let dev = Dev::start("--gateways 0");
    let gateway = Gateway::skewed(&dev, "gateway", "-1.0s");
    let mut peer = Peer::connect(gateway.address);
    let script = |deadline| {
        let push = "return redis.call('rpush', KEYS[1], 'new')";
        format!("EVAL \"redis.call('pexpireat', KEYS[1], {deadline}) {push}\" 1 cart")
    };
    let own_time = "redis.call('time')[1] * 1000 + math.floor(redis.call('time')[2] / 1000)";
    for (commands, replies) in [
        ("PEXPIREAT cart PAST\nRPUSH cart new".into(), ":1 :1"),
        ("MULTI\nPEXPIREAT cart PAST\nRPUSH cart new\nEXEC".into(), "+OK +QUEUED +QUEUED *2 :1 :1"),
        (script("PAST"), ":1"),
        (script(own_time), ":1"),
    ] {
        assert_eq!(peer.ask("RPUSH cart old"), ":1");
        peer.send(&commands.replace("PAST", &(Now::read().wall / MILLISECOND - 200).to_string()));
        replies.split(' ').for_each(|reply| assert_eq!(peer.reply(), reply, "{commands}"));
        assert_eq!(peer.ask("LPOP cart"), "new");
    }
}
