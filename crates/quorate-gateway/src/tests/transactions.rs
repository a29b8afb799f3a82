//! A transaction is applied whole, and read whole.

use quorate_client::MAX_VALUE;
use quorate_protocol::record::MAX_NAME;

use super::Gateway;

#[tokio::test(start_paused = true)]
async fn a_command_that_passes_a_limit_of_quorates_own_fails_its_whole_transaction() {
    let (gateway, long) = (Gateway::new(), "k".repeat(MAX_NAME + 1));
    let mut peer = gateway.connect();
    gateway.fill(1, MAX_VALUE);
    for (credit, code) in [
        (format!("INCR {long}"), "-EXECABORT"),
        (format!("DEL k {long}"), "-EXECABORT"),
        (format!("MSET k 1 {long} 1"), "-EXECABORT"),
        ("SET k 1 EXAT 1800000000000000".into(), "-EXECABORT"),
        ("APPEND 0 paid".into(), "-NOTAPPLIED"),
    ] {
        let replies = peer.ask(&format!("MULTI|DECR payer|{credit}|EXEC")).await;
        assert!(replies.split('|').nth(3).unwrap().starts_with(code), "{replies}");
        assert_eq!(peer.ask("GET payer").await, "$-1|");
    }
    // What fails in Redis too fails alone.
    let replies = peer.ask(&format!("MULTI|DECR payer|SET k {long} EX 0|EXEC")).await;
    assert!(replies.contains("*2|:-1|-ERR invalid expire time"), "{replies}");
}

#[tokio::test(start_paused = true)]
async fn exists_of_several_keys_is_mended_like_mget() {
    let gateway = Gateway::new();
    let mut peer = gateway.connect();
    peer.ask("MSET a 1 b ''").await;
    gateway.started();
    assert_eq!(peer.ask("EXISTS a b a z|EXISTS a z").await, ":3|:1|");
    assert!(gateway.started().contains(&"call"));
}
