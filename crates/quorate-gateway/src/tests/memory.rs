//! What a connection holds is what its account says.

use std::time::Duration;

use bytes::Bytes;
use quorate_client::Content;
use tokio::time::timeout;

use super::{Fate, Gateway, apply, request};
use crate::call::Call;
use crate::command::Work;
use crate::guesses::Source;
use crate::judge::{Caller, Judge};
use crate::limits::DEFAULT_TIMEOUT;
use crate::session::Session;
use crate::users::Users;

/// Gives the session each line's words as slices of one buffer, and returns that.
fn interpret(session: &mut Session, line: &str) -> Bytes {
    let input = Bytes::from(line.to_owned());
    let words = Vec::from_iter(input.split(|byte| *byte == b' ').map(|word| input.slice_ref(word)));
    session.interpret(&words);
    input
}

#[test]
fn a_queued_command_keeps_no_input_in_memory() {
    let mut session = Session::new(0, Source::LOCAL, Users::sole(None), Default::default());
    for line in ["MULTI", "ECHO x", "SET k v IFEQ old", "MSET a 1 b 2", "MGET c d"] {
        assert!(interpret(&mut session, line).is_unique(), "{line}");
    }
}

#[test]
fn a_transaction_stops_at_the_first_reply_that_does_not_fit_and_changes_nothing() {
    let mut session = Session::new(0, Source::LOCAL, Users::sole(None), Default::default());
    for line in ["MULTI"].into_iter().chain(["APPEND k y", "GET k"].repeat(100)) {
        interpret(&mut session, line);
    }
    let exec = ["EXEC".into()];
    let Ok(Work::Call(Call::Transact(mut transaction))) = session.interpret(&exec).unwrap().work
    else {
        panic!("it is no transaction")
    };
    let (before, mut most) = ([Some(Content::string(vec![0; 100_000].into()))], 0);
    let mut contents = before.clone();
    let sender = super::arrivals(DEFAULT_TIMEOUT, 0).sender(1, &Default::default());
    let received = sender.receive(tokio::time::Instant::now());
    transaction.order =
        Some((Judge::Own(Caller { sender, due: tokio::time::Instant::now() }), received));
    let reply = transaction.run(
        &mut contents,
        &mut [Vec::new()],
        (&mut [false], &Default::default()),
        |bytes| {
            most = bytes;
            bytes < 1_000_000
        },
    );
    assert!(
        reply == Err(crate::transaction::Halt::NoRoom) && contents == before && most < 1_200_000,
        "{most}"
    );
}

#[apply(both_modes)]
async fn blank_lines_between_commands_count_toward_the_pipelines_limit() {
    let gateway = Gateway::patient();
    gateway.state().usual_fate = Some(Fate::Hung);
    let padded = [request(&["GET", "k"]), vec![b' '; 15_000], b"\r\n".into()].concat();
    let mut peer = gateway.connect();
    let sending = timeout(Duration::from_secs(1), peer.send(padded.repeat(4000))).await;
    assert!(sending.is_err() && gateway.0.budget.buffered() > 15 << 20);
}
