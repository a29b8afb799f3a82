//! Long lists in transactions, whose runs may be shown heads that never take effect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{join_all, ready};
use quorate_client::collections::{Command, Execute, List, Reply};
use quorate_client::{Client, Content, Declared, Error, Kind, Pager, Reason, Transaction};
use quorate_commands::{Cell, Pages, convert, parse};
use quorate_engine::composite::Consent;
use quorate_engine::composite::on_copies;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::long_lists::lines;
use crate::support::{PATIENCE, TestCluster};

const KEYS: [&str; 3] = ["serial", "a", "b"];

type Words = Vec<Bytes>;

fn words(command: &str) -> Words {
    command.split(' ').map(|word| word.to_owned().into()).collect()
}

/// Its first command gives it its place among those that commit.
fn random_transaction(rng: &mut StdRng) -> Vec<Words> {
    let forms = [
        "rpush a E E E",
        "rpush a E E E|lrange a -5 -1",
        "lpush a E E E|lindex a 2",
        "rpush a E E E|lset a 1 E|lrange a 0 3",
        "lrange a -4 -1",
        "lrange a 0 -1|ltrim a -2 -1",
        "lrange b 0 -1|del b",
        "lpop a 3",
        "rpop a 2",
        "lmove a b left right",
        "copy a b replace|rpush b E E|lrange b -4 -1",
    ];
    let form = format!("incr serial|{}", forms.choose(rng).unwrap());
    let mut fill = |word: Bytes| match &word[..] {
        b"E" => format!("{:x<12000}", rng.random::<u64>()).into(),
        _ => word,
    };
    form.split('|').map(|command| words(command).into_iter().map(&mut fill).collect()).collect()
}

/// Runs commands on the contents of [`KEYS`].
fn apply(commands: &[Words], contents: &mut [Option<Content>], pages: &Pages) -> Vec<Reply> {
    let cell = |it: &mut Option<Content>| Cell::new(it.take().map(convert), None).with_pages(pages);
    let mut cells = Vec::from_iter(contents.iter_mut().map(cell));
    let replies = commands.iter().map(|words| {
        let command = parse(words, 0).unwrap();
        let place = |key: &Bytes| KEYS.iter().position(|it| key == it).unwrap();
        command.effect.run(&mut cells, &Vec::from_iter(command.keys.iter().map(place)))
    });
    let replies = replies.collect();
    contents.iter_mut().zip(cells).for_each(|(it, cell)| *it = cell.into_value().map(convert));
    replies
}

async fn interactive(client: &Client, commands: &[Words]) -> Result<Vec<Reply>, Error> {
    let function = async |tx: &mut Transaction| {
        let mut replies = Vec::new();
        for words in commands {
            replies.push(tx.execute(Command::raw(words)).await?);
        }
        Ok(replies)
    };
    client.transact(function).await.map(|committed| committed.value)
}

/// Runs them as a gateway does. Without `consent`, the attempt is aborted after all its members have run.
async fn declared(client: &Client, commands: &[Words], consent: bool) -> Result<Vec<Reply>, Error> {
    let keys = KEYS.map(|name| Declared { name: name.into(), may_write: true, required: None });
    let (pager, commands) = (Pager::new(client), commands.to_vec());
    let pages = pager.pages().clone();
    let consent: Consent = Arc::new(move |_| ready(consent).boxed());
    let running = pager.transact((usize::MAX, Some(consent)), keys, move |_, it, _, _, _| {
        Poll::Ready(on_copies(it, |it| apply(&commands, it, &pages)))
    });
    Ok(running.await?.unwrap().value)
}

#[tokio::test]
async fn merged_aborted_and_racing_transactions_see_lists_as_a_model_without_pages_does() {
    let cluster = TestCluster::start(1);
    let clients = &[(); 2].map(|()| cluster.client().with_timeout(4 * PATIENCE));
    let caller = async |seed: u64| {
        let (mut rng, mut history) = (StdRng::seed_from_u64(seed), Vec::new());
        let client = &clients[usize::from(seed < 3)];
        for _ in 0..20 {
            let commands = random_transaction(&mut rng);
            let replies = match rng.random_range(0..8) {
                0 => {
                    let refusal = declared(client, &commands, false).await.unwrap_err();
                    assert!(!refusal.is_outcome_unknown());
                    drop(client.sweep_lists());
                    continue;
                }
                1..4 => interactive(client, &commands).await.unwrap(),
                _ => declared(client, &commands, true).await.unwrap(),
            };
            let Reply::Integer(serial) = replies[0] else { panic!() };
            history.push((serial, (commands, replies)));
        }
        history
    };
    let history = join_all((0..12).map(caller)).await.concat();
    let (count, history) = (history.len() as i64, BTreeMap::from_iter(history));
    assert!(history.keys().copied().eq(1..=count));

    let mut model = [None, None, None];
    let last = ["incr serial", "lrange a 0 -1", "lrange b 0 -1"].map(words).to_vec();
    let last = (last.clone(), interactive(&clients[0], &last).await.unwrap());
    for (commands, replies) in history.into_values().chain([last]) {
        let expected = apply(&commands, &mut model, &Pages::default());
        assert!(replies == expected, "{:.200}", format!("{replies:?}"));
    }
}

#[tokio::test]
async fn a_transaction_reads_the_pages_that_it_has_written() {
    let cluster = TestCluster::start(1);
    let (client, list) = (cluster.client(), List::new("k"));
    let function = async |tx: &mut Transaction| {
        tx.execute(list.push_back(lines(0..500))).await?;
        let pushed = tx.execute(list.range(0, -1)).await?;
        tx.execute(list.set(250, "new")).await?;
        Ok::<_, Error>((pushed, tx.execute(list.range(250, 250)).await?))
    };
    let (pushed, set) = client.transact(function).await.unwrap().value;
    assert!(pushed == lines(0..500) && set == [b"new"]);
}

#[tokio::test]
async fn a_later_run_is_not_shown_the_pages_that_an_earlier_one_wrote() {
    let cluster = TestCluster::start(1);
    let (client, rival, list) = (cluster.client(), cluster.client(), List::new("k"));
    client.execute(list.push_back(lines(0..500))).await.unwrap();
    let mut is_first = true;
    let function = async |tx: &mut Transaction| {
        if !std::mem::take(&mut is_first) {
            return tx.execute(list.range(0, -1)).await;
        }
        tx.execute(list.push_back(lines(2000..2500))).await?;
        let read = tx.execute(list.range(0, -1)).await;
        // Its pages get the same names.
        rival.execute(list.push_back(lines(500..1000))).await.and(read)
    };
    assert!(client.transact(function).await.unwrap().value == lines(0..1000));
}

#[tokio::test]
async fn a_run_whose_pages_are_swept_is_repeated() {
    let cluster = TestCluster::start(1);
    let (client, list) = (cluster.client(), List::new("k"));
    client.execute(list.push_back(lines(0..500))).await.unwrap();
    let function = async |tx: &mut Transaction| {
        if tx.execute(list.count()).await? == 500 {
            client.execute(list.trim(400, -1)).await?;
            client.sweep_lists().await?;
        }
        // Even a function that hides the error does not commit on it.
        let read = tx.execute(list.range(0, -1)).await.unwrap_or_default();
        tx.delete("k");
        Ok::<_, Error>(read)
    };
    assert!(client.transact(function).await.unwrap().value == lines(400..500));
}

#[tokio::test]
async fn a_lost_page_fails_its_whole_transaction_and_no_other_command() {
    let cluster = TestCluster::start(1);
    let (client, list) = (cluster.client(), List::new("k"));
    client.execute(list.push_back(lines(0..500))).await.unwrap();
    let mut scan = client.scan().with_hidden_keys();
    let line = &lines(250..251)[0];
    let page = std::iter::from_fn(|| scan.wait_next())
        .map(Result::unwrap)
        .find(|it| it.kind == Kind::Hidden && it.value.windows(line.len()).any(|it| it == line));
    client.delete(page.unwrap().name).await.unwrap();

    let damaged = Error::NotApplied(Reason::Malformed);
    let drain = async |tx: &mut Transaction| {
        let read = tx.execute(list.range(0, -1)).await.unwrap_or_default();
        tx.delete("k");
        Ok::<_, Error>(read)
    };
    assert_eq!(client.transact(drain).await.map(drop).unwrap_err(), damaged);
    assert_eq!(client.execute(list.range(0, -1)).await.unwrap_err(), damaged);
    assert_eq!(client.execute(list.set(250, "new")).await.unwrap_err(), damaged);
    assert_eq!(client.get_whole("k").await.unwrap_err(), damaged);
    assert!(client.execute(list.range(0, 199)).await.unwrap() == lines(0..200));
}

#[test]
fn a_transaction_appends_to_many_lists_that_were_put_as_one_record() {
    let cluster = TestCluster::start(1);
    let (client, names) =
        (cluster.client(), Vec::from_iter((0..150).map(|n| format!("timeline/{n}"))));
    let mut expected = crate::long_lists::lines(0..600);
    let whole = quorate_client::collections::Data::List(expected.clone()).encode().unwrap();
    names.iter().for_each(|name| client.put_whole(name, whole.clone()).wait().unwrap());
    let keys = names.iter().map(|it| quorate_client::Declared {
        name: it.clone().into(),
        may_write: true,
        required: None,
    });
    let append = |all: &mut [Option<quorate_client::Content>]| {
        for content in all.iter_mut().flatten() {
            let mut list = quorate_commands::List::open(content.bytes.clone().into()).unwrap();
            list.append(&["new".into()]);
            content.bytes = list.encode().unwrap().into();
        }
    };
    assert!(client.transact_declared(keys.collect(), append).wait().unwrap().is_some());
    expected.push("new".into());
    let whole = quorate_client::collections::Data::List(expected).encode().unwrap();
    assert!(
        names.iter().all(|name| client.get_whole(name).wait().unwrap().0 == Some(whole.clone()))
    );
    let is_paged =
        |name: &&String| client.get_content(name).wait().unwrap().unwrap().bytes.len() < 4096;
    assert!(names.iter().filter(is_paged).count() > 0);
}
