use std::collections::BTreeMap;

use quorate_protocol::formats::ballot::Era;
use quorate_protocol::record::MAX_VALUE;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{Cell, Value, parse};

/// Keys that share one anchor, and spill after each command.
#[derive(Default)]
struct Store {
    heads: [Option<Value>; 2],
    anchor: Anchor,
    pages: BTreeMap<PageId, Bytes>,
    /// Every page that was ever written.
    written: BTreeMap<PageId, usize>,
    fetches: usize,
    is_unpaged: bool,
}

impl Store {
    /// The keys are `0` and `1`.
    fn run(&mut self, words: &[Bytes]) -> Reply {
        let (command, pages) = (parse(words, 0).unwrap(), Pages::new(1 << 30));
        let places = Vec::from_iter(command.keys.iter().map(|key| usize::from(key[0] - b'0')));
        loop {
            let mut cells = self.heads.clone().map(|it| Cell::new(it, None).with_pages(&pages));
            let reply = command.effect.run(&mut cells, &places);
            assert_eq!(reply.is_lack_of_pages(), pages.are_lacking());
            if !pages.are_lacking() {
                self.heads = cells.map(|cell| self.spill(cell.into_value()?));
                return reply;
            }
            self.fetch(&pages);
        }
    }

    fn fetch(&mut self, pages: &Pages) {
        self.fetches += 1;
        for (page, _) in pages.wanted() {
            pages.supply(page, self.pages.get(&page).cloned());
        }
    }

    fn say(&mut self, command: &str) -> Reply {
        self.run(&Vec::from_iter(command.split(' ').map(|it| Bytes::from(it.to_owned()))))
    }

    fn spill(&mut self, head: Value) -> Option<Value> {
        let mut list = List::open(head.bytes.clone()).unwrap();
        if self.is_unpaged {
            return Some(head);
        }
        let is_due = list.is_due();
        let pages = Pages::new(1 << 30);
        while list.gather_short_runs(&pages).is_err_and(|error| error.is_lack_of_pages()) {
            self.fetch(&pages);
        }
        let now = Edition { time: 1, ..Edition::default() };
        let pages = list.spill((7, &mut self.anchor), (rand::random(), now), |_| true);
        assert_eq!(is_due, !pages.is_empty());
        for (page, stored) in pages {
            assert!(stored.len() <= MAX_VALUE);
            assert_eq!(self.written.insert(page, stored.len()), None, "a name is used again");
            self.pages.insert(page, stored);
        }
        assert!(list.inlines().all(|inline| inline.bytes() <= List::MOST_LEFT));
        Some(Value { bytes: list.encode()?, ..head })
    }

    fn sweep(&mut self) {
        let lists =
            Vec::from_iter(self.heads.iter().flatten().flat_map(|it| List::open(it.bytes.clone())));
        let unused = Vec::from_iter(self.anchor.unused(7, &lists));
        unused.iter().for_each(|page| assert!(self.pages.remove(page).is_some()));
        self.anchor.forget(&unused);
        self.anchor = Anchor::decode(&self.anchor.encode()).unwrap();
    }

    fn head(&self) -> &Bytes {
        &self.heads[0].as_ref().unwrap().bytes
    }

    fn push_numbers(&mut self, command: &str, count: usize) {
        for first in (0..count).step_by(50) {
            let numbers = Vec::from_iter((first..first + 50).map(|it| format!("{it:021}")));
            self.say(&format!("{command} 0 {}", numbers.join(" ")));
        }
    }
}

fn random_command(rng: &mut StdRng, length: i64, sizes: &[usize]) -> String {
    let element = |rng: &mut StdRng| {
        let kinds = if rng.random_ratio(1, 4) { 3 } else { 300 };
        let number = rng.random_range(0..kinds);
        format!("{number}{}", "x".repeat(sizes[number % sizes.len()]))
    };
    let forms = [
        "rpush K E",
        "lpush K E",
        "rpush K M",
        "lpush K M",
        "rpush K M",
        "lpush K M",
        "lpop K",
        "rpop K",
        "lpop K N",
        "rpop K N",
        "lset K I E",
        "linsert K before E E",
        "lindex K I",
        "linsert K after E E",
        "lrem K S E",
        "lpos K E rank S count N",
        "lpos K E rank S maxlen N",
        "lrange K I I",
        "lrange K 0 -1",
        "llen K",
        "ltrim K N -1",
        "ltrim K 0 -N",
        "lmove K K D D",
        "lmpop 2 K K D count N",
        "copy K K replace",
        "ltrim K I I",
        "rename K K",
    ];
    let usual = forms.len() - if rng.random_ratio(1, 8) { 0 } else { 2 };
    let words = forms[..usual].choose(rng).unwrap().split(' ').map(|word| match word {
        "K" => rng.random_range(0..2).to_string(),
        "E" => element(rng),
        "M" => Vec::from_iter((0..rng.random_range(1..120)).map(|_| element(rng))).join(" "),
        "N" => rng.random_range(0..50).to_string(),
        "-N" => rng.random_range(-50..0).to_string(),
        "I" => rng.random_range(-length - 2..length + 2).to_string(),
        "S" => rng.random_range(-3..4).to_string(),
        "D" => (*["left", "right"].choose(rng).unwrap()).into(),
        word => word.into(),
    });
    Vec::from_iter(words).join(" ")
}

#[test]
fn a_long_list_acts_as_a_short_one_and_leaves_no_page() {
    let rare = [&[10; 60][..], &[50_000], &[10; 200], &[700_000]].concat();
    for (seed, sizes) in (0..12).zip([&[60][..], &[0, 300], &[3000], &rare].iter().cycle()) {
        let (mut rng, mut store) = (StdRng::seed_from_u64(seed), Store::default());
        let mut model = Store { is_unpaged: true, ..Store::default() };
        for _ in 0..600 {
            let Reply::Integer(length) = model.say("llen 0") else { panic!() };
            let command = random_command(&mut rng, length, sizes);
            assert!(store.say(&command) == model.say(&command), "seed {seed}: {command:.60}");
            if rng.random() {
                store.sweep();
            }
        }
        assert!(store.fetches > 50 && store.written.len() > 100, "seed {seed}");
        store.say("del 0 1");
        store.sweep();
        assert!(store.pages.is_empty() && store.anchor.is_empty());
    }
}

#[test]
fn a_head_stays_small_and_twenty_elements_take_one_fetch() {
    for command in ["rpush", "lpush"] {
        let mut store = Store::default();
        store.push_numbers(command, 200_000);
        assert!(store.head().len() < 3 * PAGE / 2, "{}", store.head().len());
        assert_eq!(List::open(store.head().clone()).unwrap().runs().count(), 1);
        for first in (0..199_980).step_by(997) {
            store.fetches = 0;
            let number = |it| if command == "rpush" { it } else { 199_999 - it };
            let expected =
                (first..first + 20).map(|it| Reply::Bulk(format!("{:021}", number(it)).into()));
            assert_eq!(
                store.say(&format!("lrange 0 {first} {}", first + 19)),
                Reply::Array(expected.collect())
            );
            assert!(store.fetches <= 1);
        }
        store.fetches = 0;
        assert_eq!(store.say("lpos 0 none"), Reply::Null);
        assert!(store.fetches <= 5, "a search reads ahead");
        (0..1000).for_each(|_| _ = store.say("lpop 0"));
        assert!(store.fetches <= 5 + 1000 * 22 / PAGE, "pops share a fetch");
    }
}

#[test]
fn a_history_of_0_4_1_gets_a_small_head_that_keeps_its_last_line() {
    let (mut store, line) = (Store::default(), "x".repeat(82));
    let (positions, edition) = (0..100, Edition::default());
    let run = Run { series: 9, per_page: 25, positions, page_bytes: 2077, edition };
    let old = List { slot: Some(7), parts: vec![Part::Run(run)] };
    store.anchor = Anchor::presumed(&old);
    store.heads[0] = old.encode().map(|bytes| Value { kind: Kind::List, deadline: None, bytes });
    let mut written = 0;
    for _ in 0..1000 {
        store.say(&format!("rpush 0 {line}"));
        assert_eq!(store.say("lindex 0 -1"), Reply::Bulk(line.clone().into()));
        written += store.head().len();
    }
    assert!(written < 1000 * 8 * line.len() && store.fetches == 0, "{written}");
}

#[test]
fn edits_all_over_a_list_keep_its_head_small() {
    let (mut store, mut rng) = (Store::default(), StdRng::seed_from_u64(1));
    store.push_numbers("rpush", 200_000);
    for _ in 0..2000 {
        store.say(&format!("lset 0 {} new", rng.random_range(0..200_000)));
    }
    assert!(store.head().len() < 10 << 10, "{}", store.head().len());
}

#[test]
fn a_growing_stack_keeps_its_head_small() {
    for (shrink, push) in [("rpop 0", "rpush"), ("lpop 0", "lpush"), ("ltrim 0 0 -2", "rpush")] {
        let mut store = Store::default();
        let elements = |round, count| format!(" {round:0127}").repeat(count);
        store.say(&format!("{push} 0{}", elements(0, 272)));
        for round in 1..=3000 {
            store.say(shrink);
            store.say(&format!("{push} 0{}", elements(round, 17)));
            assert!(store.head().len() < 16 << 10, "{push}, round {round}");
        }
        assert!(store.written.values().sum::<usize>() < 6 * 3000 * PAGE);
        let Reply::Array(mut all) = store.say("lrange 0 0 -1") else { panic!() };
        if push == "lpush" {
            all.reverse();
        }
        let rounds = [0; 271].into_iter().chain((1..=3000).flat_map(|it| [it; 16])).chain([3000]);
        assert!(all.into_iter().eq(rounds.map(|it| Reply::Bulk(format!("{it:0127}").into()))));
    }
}

#[test]
#[should_panic(expected = "no transaction can write this head")]
fn known_issue_a_stack_of_long_runs_fills_its_head() {
    let (mut store, push) =
        (Store::default(), format!("rpush 0{}", format!(" {:0127}", 0).repeat(99)));
    store.say(&push);
    let (positions, edition) = (0..300 * 16, Edition::default());
    let run = |series| Run {
        series,
        per_page: 16,
        positions: positions.clone(),
        page_bytes: 2048,
        edition,
    };
    let stack = List { slot: Some(7), parts: (0..9000).map(run).map(Part::Run).collect() };
    store.heads[0].as_mut().unwrap().bytes = stack.encode().unwrap();
    store.say(&push);
    assert!(store.head().len() <= 256 << 10, "no transaction can write this head");
}

#[test]
fn reading_ahead_in_some_lists_leaves_room_for_the_pages_of_others() {
    let mut store = Store::default();
    store.push_numbers("rpush", 20_000);
    let list = List::open(store.head().clone()).unwrap();
    // They need a fortieth of the limit, and then half of it.
    for (elements, most) in [(1, 64 << 10), (1700, 5 << 18)] {
        let pages = Pages::new(1 << 20);
        for (slot, at) in (0..12).flat_map(|slot| (0..elements).map(move |at| (slot, at))) {
            let own = List { slot: Some(slot), ..list.clone() };
            while let Err(error) = own.read(at..at + 1, &pages, |_, _| Ok(())) {
                assert!(error.is_lack_of_pages(), "{error:?}");
                for (page, _) in pages.wanted() {
                    pages.supply(page, store.pages.get(&page.at(7)).cloned());
                }
            }
        }
        assert!(pages.bytes() <= most);
    }
}

#[test]
fn a_walk_of_many_lists_takes_one_fetch_for_each_after_the_first() {
    for length in [1000, 3000, 20_000] {
        let mut store = Store::default();
        store.push_numbers("rpush", 20_000);
        let list = List::open(store.head().clone()).unwrap();
        let (pages, mut fetches) = (Pages::new(64 << 20), [0; 10]);
        for slot in 0..10 {
            let own = List { slot: Some(slot), ..list.clone() };
            for at in (0..length).step_by(5) {
                while own.read(at..at + 1, &pages, |_, _| Ok(())).is_err() {
                    fetches[slot as usize] += 1;
                    for (page, _) in pages.wanted() {
                        pages.supply(page, store.pages.get(&page.at(7)).cloned());
                    }
                }
            }
        }
        assert_eq!(fetches[1..], [1; 9], "{length}");
    }
}

#[test]
fn the_positions_of_an_element_must_fit_a_reply() {
    let mut store = Store::default();
    (0..50).for_each(|_| _ = store.say(&format!("rpush 0{}", " x".repeat(10_000))));
    assert!(store.say("lpos 0 x count 0").is_past_limit());
    let last = Reply::Array(vec![Reply::Integer(499_998), Reply::Integer(499_999)]);
    assert_eq!(store.say("lpos 0 x rank 499999 count 0"), last);
}

#[test]
fn joining_the_runs_of_a_short_stack_does_not_swell_its_head() {
    for (shrink, push) in [("ltrim 0 0 -26", "rpush"), ("ltrim 0 25 -1", "lpush")] {
        let mut store = Store::default();
        let push = |count| format!("{push} 0{}", format!(" {:0100}", 0).repeat(count));
        store.say(&push(100));
        store.say("ltrim 0 0 29");
        for round in 0..30 {
            store.say(shrink);
            store.say(&push(30));
            assert!(store.head().len() < 2 * PAGE, "{shrink}, round {round}");
        }
    }
}

#[test]
fn elements_of_very_different_sizes_make_few_runs() {
    let (mut store, mut rng) = (Store::default(), StdRng::seed_from_u64(1));
    for _ in 0..100_000 {
        let size = if rng.random_ratio(1, 300) { 60_000 } else { 20 };
        store.say(&format!("rpush 0 {}", "x".repeat(size)));
    }
    assert!(List::open(store.head().clone()).unwrap().runs().count() < 120);
}

#[test]
fn two_large_elements_leave_the_small_ones_beside_them_their_usual_pages() {
    let large = "x".repeat(530_000);
    for push in ["RPUSH", "LPUSH"] {
        let mut store = Store::default();
        store.say(&format!("{push} 0 {}", ["first"; 1000].join(" ")));
        store
            .say(&format!("{push} 0 {large} {large} {}", ["twenty-bytes-of-text"; 9000].join(" ")));
        assert!(store.pages.len() < 500, "{} pages", store.pages.len());
        let Reply::Array(all) = store.say("LRANGE 0 0 -1") else { panic!("it is damaged") };
        assert_eq!(all.len(), 10_002);
    }
}

#[test]
fn a_lost_page_is_damage_and_changes_nothing() {
    let mut store = Store::default();
    store.push_numbers("rpush", 1000);
    let head = store.head().clone();
    store.pages.pop_first();
    for command in ["lindex 0 0", "lpop 0", "lset 0 1 x", "lrem 0 0 x", "lmove 0 1 left left"] {
        assert_eq!(store.say(command), Reply::damaged());
        assert_eq!((store.head(), &store.heads[1]), (&head, &None));
    }
}

#[test]
fn the_formats_are_pinned() {
    let run = "01 0900000000000000 0200 ffffffffffffffff 0300000000000000 20000000";
    let stored = |parts: &str| {
        Bytes::from(hex::decode(format!("0207000000{parts}").replace(' ', "")).unwrap())
    };
    let head = stored(&format!("02000000 {run} 00 04000000 01010161"));
    let list = List::open(head.clone()).unwrap();
    assert_eq!((list.slot(), list.len(), list.encode()), (Some(7), 5, Some(head)));
    let edition = "050000000600000000000000";
    let dated = stored(&format!("01000000 02{} {edition}", &run[2..]));
    assert_eq!(List::open(dated.clone()).unwrap().encode(), Some(dated));
    let page = Edition { recovered: Era(5), time: 6 }.date(&[1, 1, 0]).unwrap();
    assert_eq!(hex::encode(page), format!("03{edition}010100"));
    let backward = run.replace("ffffffffffffffff", "0400000000000000");
    let far = run.replace("0300000000000000", "ffffffffffffff7f");
    for part in ["00 04000000 01010161", &backward, &far, &run.replace("0200", "0000")] {
        assert!(List::open(stored(&format!("01000000 {part}"))).is_none(), "{part}");
    }

    let mut anchor = Anchor::default();
    anchor.owners.insert("k".into());
    anchor.add(PageId { slot: 7, series: 9, number: 2 }, Edition { recovered: Era(5), time: 6 });
    let series = "01000000090000000000000002000000000000000300000000000000";
    let editions = format!("010000000900000000000000{edition}");
    assert_eq!(
        hex::encode(anchor.encode()),
        format!("01000000010000006b{series}{series}{editions}")
    );
}

/// That release made pages of 2 KiB. A series of those is not extended, but one of smaller pages is.
#[test]
fn a_list_of_0_4_0_is_read_extended_and_swept() {
    for (length, page_bytes, in_its_series, pages) in
        [(127, "02080000", 1, 5), (63, "02040000", 3, 3)]
    {
        let bytes = |digits: &str| Bytes::from(hex::decode(digits.replace(' ', "")).unwrap());
        let run =
            format!("01 0900000000000000 1000 0000000000000000 1000000000000000 {page_bytes}");
        let series = "01000000 0900000000000000 0000000000000000 0100000000000000";
        let head = bytes(&format!("02 07000000 01000000 {run}"));
        let page =
            bytes(&format!("01 10 {}", format!("{length:02x}{}", "61".repeat(length)).repeat(16)));
        let mut store = Store {
            heads: [Some(Value { kind: Kind::List, deadline: None, bytes: head }), None],
            anchor: Anchor::decode(&bytes(&format!("01000000 01000000 30 {series} {series}")))
                .unwrap(),
            pages: [(PageId { slot: 7, series: 9, number: 0 }, page)].into(),
            ..Store::default()
        };
        let [old, new] = ["a", "b"].map(|it| it.repeat(length));
        store.say(&format!("rpush 0{}", format!(" {new}").repeat(40)));
        store.sweep();
        assert_eq!(store.pages.keys().filter(|it| it.series == 9).count(), in_its_series);
        assert_eq!(store.pages.len(), pages);
        let expected =
            [vec![old; 16], vec![new; 40]].concat().into_iter().map(|it| Reply::Bulk(it.into()));
        assert_eq!(store.say("lrange 0 0 -1"), Reply::Array(expected.collect()));
        store.say("del 0");
        store.sweep();
        assert!(store.pages.is_empty());
    }
}
