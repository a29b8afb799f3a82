//! An incremental parser of requests.
//!
//! It consumes each part as it arrives, so its work is linear however the input is cut up, and it
//! judges each declared length before it asks for the bytes.

use bytes::{Buf, Bytes, BytesMut};
use quorate_commands::is;
use quorate_protocol::record::MAX_VALUE;

use super::{inline, integer};

/// The most words in a request: a command and 16,384 keys.
const MAX_WORDS: usize = 1 + (1 << 14);
/// The most before the password has been given, as in Redis. `HELLO` needs seven.
const MAX_ANONYMOUS_WORDS: i64 = 10;
/// The most bytes in a request, counting [`WORD_OVERHEAD`] for each word.
pub(crate) const MAX_REQUEST: usize = 18 << 20;
const WORD_OVERHEAD: usize = size_of::<Bytes>();
const MAX_INLINE: usize = 64 << 10;
/// A type byte, a sign and 19 digits, and a line break.
const MAX_HEADER: usize = 23;
/// No command has a longer name.
const MAX_NAME: usize = 32;
/// Redis's own limit. A greater length is taken for noise, not for a value to be skipped.
const MAX_SKIPPED: i64 = 512 << 20;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Parsed {
    /// A whole request of this size, now in [`Parser::words`].
    Request(usize),
    /// A request past a limit. The parser discards the rest of it, and goes on with the next.
    Refused(Excess),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Excess {
    #[error("the command has {0} words, and the limit is {MAX_WORDS}")]
    Words(usize),
    #[error("an argument has {0} bytes, and the limit is {MAX_VALUE}")]
    Word(usize),
    #[error("the command has more than the {0} bytes that the gateway can hold for it")]
    Request(usize),
}

/// Input after which the next request can't be found.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Violation {
    #[error("invalid multibulk length")]
    Count,
    #[error("unauthenticated multibulk length")]
    AnonymousCount,
    #[error("invalid bulk length")]
    Length,
    #[error("expected '$', got '{}'", .0.escape_ascii())]
    NotBulk(u8),
    #[error("invalid CRLF in request")]
    Terminator,
    #[error("too big inline request")]
    LongInline,
    #[error("unbalanced quotes in request")]
    Quotes,
}

/// The option that makes a `SET` show its key.
const GET: &str = "get";
/// A `SET`'s options follow its name, key and value.
const FIRST_OPTION: usize = 3;

#[derive(Clone, Copy)]
enum State {
    /// Between requests, or within an inline one whose first bytes hold no line break.
    Start { scanned: usize },
    /// Before a word's length.
    Length,
    /// Before a word of this length.
    Word(usize),
    /// Before the first word of a refused request, which has this length.
    Name(usize),
    /// Before a word of a refused `SET` that may be `GET`.
    Option,
    /// Within a refused request, with this much of a word to discard.
    Skip(usize),
    /// After a request of this size, which is to be given again.
    Held(usize),
}

pub(crate) struct Parser {
    /// Whether the peer has yet to give the password.
    pub(crate) is_anonymous: bool,
    /// The first word of the last refused request. It may come after the refusal, and comes before
    /// the next request or with it.
    pub(crate) refused_name: Option<Bytes>,
    /// Whether the last refused request was a `SET`, and `GET` has come among its words, before the refusal or since.
    pub(crate) has_discarded_get: bool,
    /// Whether the request that it is discarding is a `SET`.
    discards_set: bool,
    state: State,
    words: Vec<Bytes>,
    /// Words of this request whose length has not been read.
    awaited: usize,
    size: usize,
    refused: bool,
    /// How many words of this request it has taken or discarded.
    place: usize,
}

impl Parser {
    pub(crate) fn new() -> Self {
        Self {
            is_anonymous: false,
            refused_name: None,
            has_discarded_get: false,
            discards_set: false,
            state: State::Start { scanned: 0 },
            words: Vec::new(),
            awaited: 0,
            size: 0,
            refused: false,
            place: 0,
        }
    }

    /// The last request. It has at least one word, and lasts until the next call of `parse`.
    pub(crate) fn words(&self) -> &[Bytes] {
        &self.words
    }

    /// Has the next call of `parse` give the last request again, which had this `size`.
    pub(crate) fn hold(&mut self, size: usize) {
        (self.state, self.size) = (State::Held(size), size);
    }

    /// Whether it has seen no part of the next request.
    pub(crate) fn is_between_requests(&self) -> bool {
        matches!(self.state, State::Start { scanned: 0 })
    }

    /// The size of the words that it has taken for the unfinished request.
    pub(crate) fn received(&self) -> usize {
        if let State::Word(length) = self.state { self.size - length } else { self.size }
    }

    /// How many bytes the input must hold for the next word, if that is known.
    pub(crate) fn wanted(&self) -> usize {
        if let State::Word(length) = self.state { length + 2 } else { 0 }
    }

    /// Takes the next request from `input`, refusing one of more than `room` bytes. Returns `None`
    /// if it needs more input.
    pub(crate) fn parse(
        &mut self,
        input: &mut BytesMut,
        room: usize,
    ) -> Result<Option<Parsed>, Violation> {
        loop {
            match self.state {
                State::Held(size) => {
                    (self.state, self.size) = (State::Start { scanned: 0 }, 0);
                    return Ok(Some(Parsed::Request(size)));
                }
                State::Start { scanned } => {
                    self.forget_words();
                    if input.first() == Some(&b'*') {
                        self.state = State::Start { scanned: 1 };
                        let Some(count) = header(input, Violation::Count)? else { return Ok(None) };
                        if let Some(refusal) = self.begin(count)? {
                            return Ok(Some(refusal));
                        }
                    } else {
                        let Some(line) = self.line(input, scanned)? else { return Ok(None) };
                        inline::split(&line, &mut self.words).ok_or(Violation::Quotes)?;
                        let size = line.len() + self.words.len() * WORD_OVERHEAD;
                        match self.words.len() {
                            0 => {}
                            count if count > MAX_WORDS => {
                                return Ok(Some(self.forget_request(Excess::Words(count))));
                            }
                            _ if size > room => {
                                return Ok(Some(self.forget_request(Excess::Request(room))));
                            }
                            _ => return Ok(Some(Parsed::Request(size))),
                        }
                    }
                }
                State::Length if self.awaited == 0 => {
                    self.state = State::Start { scanned: 0 };
                    if !std::mem::take(&mut self.refused) {
                        return Ok(Some(Parsed::Request(std::mem::take(&mut self.size))));
                    }
                }
                State::Length => {
                    if let Some(&kind) = input.first().filter(|kind| **kind != b'$') {
                        return Err(Violation::NotBulk(kind));
                    }
                    let Some(length) = header(input, Violation::Length)? else { return Ok(None) };
                    if let Some(refusal) = self.expect(length, room)? {
                        return Ok(Some(refusal));
                    }
                }
                // Others have taken the room since the word was declared.
                State::Word(length) if self.size > room => {
                    let refusal = self.refuse(Excess::Request(room));
                    self.discard(length);
                    return Ok(Some(refusal));
                }
                State::Word(length) => {
                    let Some(terminator) = input.get(length..length + 2) else { return Ok(None) };
                    if terminator != b"\r\n" {
                        return Err(Violation::Terminator);
                    }
                    self.words.push(input.split_to(length).freeze());
                    input.advance(2);
                    (self.state, self.place) = (State::Length, self.place + 1);
                }
                State::Name(length) => {
                    let Some(name) = input.get(..length) else { return Ok(None) };
                    self.refused_name = Some(Bytes::copy_from_slice(name));
                    (self.state, self.discards_set) = (State::Skip(length + 2), is(name, "set"));
                }
                State::Option => {
                    let Some(word) = input.get(..GET.len()) else { return Ok(None) };
                    self.has_discarded_get |= is(word, GET);
                    self.state = State::Skip(GET.len() + 2);
                }
                State::Skip(length) if length > input.len() => {
                    self.state = State::Skip(length - input.len());
                    input.clear();
                    return Ok(None);
                }
                State::Skip(length) => {
                    input.advance(length);
                    (self.state, self.place) = (State::Length, self.place + 1);
                }
            }
        }
    }

    fn begin(&mut self, count: i64) -> Result<Option<Parsed>, Violation> {
        if count > i32::MAX.into() {
            return Err(Violation::Count);
        }
        if self.is_anonymous && count > MAX_ANONYMOUS_WORDS {
            return Err(Violation::AnonymousCount);
        }
        (self.awaited, self.place) = (count.max(0) as usize, 0);
        self.state = if count > 0 { State::Length } else { State::Start { scanned: 0 } };
        Ok((self.awaited > MAX_WORDS).then(|| self.refuse(Excess::Words(self.awaited))))
    }

    fn expect(&mut self, length: i64, room: usize) -> Result<Option<Parsed>, Violation> {
        if !(0..=MAX_SKIPPED).contains(&length) {
            return Err(Violation::Length);
        }
        let length = length as usize;
        self.awaited -= 1;
        let size = self.size + length + WORD_OVERHEAD;
        let refusal = if self.refused {
            None
        } else if length > MAX_VALUE {
            Some(self.refuse(Excess::Word(length)))
        } else if size > room {
            Some(self.refuse(Excess::Request(room)))
        } else {
            (self.size, self.state) = (size, State::Word(length));
            return Ok(None);
        };
        self.discard(length);
        Ok(refusal)
    }

    /// Passes over the next word of a refused request, but looks at one that tells whether the request reads.
    fn discard(&mut self, length: usize) {
        self.state = match self.place {
            0 if length <= MAX_NAME => State::Name(length),
            FIRST_OPTION.. if self.discards_set && length == GET.len() => State::Option,
            _ => State::Skip(length + 2),
        };
    }

    fn line(&mut self, input: &mut BytesMut, scanned: usize) -> Result<Option<Bytes>, Violation> {
        let window = &input[..input.len().min(MAX_INLINE)];
        match window[scanned..].iter().position(|byte| *byte == b'\n') {
            Some(end) => {
                self.state = State::Start { scanned: 0 };
                Ok(Some(input.split_to(scanned + end + 1).freeze()))
            }
            None if window.len() == MAX_INLINE => Err(Violation::LongInline),
            None => {
                self.state = State::Start { scanned: window.len() };
                Ok(None)
            }
        }
    }

    fn refuse(&mut self, excess: Excess) -> Parsed {
        (self.size, self.refused) = (0, true);
        self.forget_request(excess)
    }

    fn forget_request(&mut self, excess: Excess) -> Parsed {
        if let Some(name) = self.words.first().filter(|name| name.len() <= MAX_NAME) {
            self.refused_name = Some(Bytes::copy_from_slice(name));
        }
        self.discards_set = self.words.first().is_some_and(|name| is(name, "set"));
        let mut options = self.words.iter().skip(FIRST_OPTION);
        self.has_discarded_get |= self.discards_set && options.any(|word| is(word, GET));
        self.forget_words();
        Parsed::Refused(excess)
    }

    fn forget_words(&mut self) {
        self.words.clear();
        self.words.shrink_to(16);
    }
}

/// Takes a type byte, a number and a line break.
fn header(input: &mut BytesMut, invalid: Violation) -> Result<Option<i64>, Violation> {
    let window = &input[..input.len().min(MAX_HEADER)];
    let Some(end) = window.iter().position(|byte| *byte == b'\n') else {
        return if window.len() == MAX_HEADER { Err(invalid) } else { Ok(None) };
    };
    let number = window[1..end].strip_suffix(b"\r").and_then(integer).ok_or(invalid)?;
    input.advance(end + 1);
    Ok(Some(number))
}

type Event = Result<Result<Vec<Bytes>, Excess>, Violation>;

/// Everything that a parser makes of `data`, given `piece` bytes at a time.
fn events(data: &[u8], piece: usize, room: usize) -> Vec<Event> {
    let (mut parser, mut input, mut events) = (Parser::new(), BytesMut::new(), Vec::new());
    for piece in data.chunks(piece) {
        input.extend_from_slice(piece);
        while let Some(parsed) = parser.parse(&mut input, room).transpose() {
            events.push(parsed.map(|parsed| match parsed {
                Parsed::Request(_) => Ok(parser.words().to_vec()),
                Parsed::Refused(excess) => Err(excess),
            }));
            if let Some(Err(_)) = events.last() {
                return events;
            }
        }
        assert!(parser.received() <= room && input.len() <= MAX_INLINE.max(room));
    }
    events
}

/// Parses any bytes, whole and in pieces, and gives the commands in them.
///
/// # Panics
///
/// If the pieces change the result, or the parser holds more than its limit.
pub(crate) fn parse_both_ways(data: &[u8]) -> Vec<Vec<Bytes>> {
    const ROOM: usize = 1 << 10;
    let whole = events(data, usize::MAX, ROOM);
    for piece in [1, 7] {
        assert_eq!(events(data, piece, ROOM), whole);
    }
    whole.into_iter().flatten().flatten().collect()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::tests::request;

    fn whole(data: &[u8]) -> Vec<Event> {
        events(data, usize::MAX, MAX_REQUEST)
    }

    fn ping() -> Event {
        Ok(Ok(vec!["PING".into()]))
    }

    #[test]
    fn empty_requests_are_ignored() {
        assert_eq!(whole(b"\r\n*0\r\n*-1\r\n \nPING\n"), [ping()]);
    }

    #[test]
    fn oversize_input_is_refused_by_its_declared_length() {
        assert_eq!(whole(b"*2\r\n$1048577\r\n"), [Ok(Err(Excess::Word(MAX_VALUE + 1)))]);
        assert_eq!(whole(b"*16386\r\n"), [Ok(Err(Excess::Words(MAX_WORDS + 1)))]);
        assert_eq!(events(b"*1\r\n$100\r\n", 1, 99), [Ok(Err(Excess::Request(99)))]);
        assert_eq!(events(b"a b c d\nPING\n", 1, 99), [Ok(Err(Excess::Request(99))), ping()]);
    }

    #[test]
    fn a_refused_request_is_skipped_and_never_read_as_commands() {
        let value = b"DEL k\r\n".repeat(MAX_VALUE / 4);
        let mut data = request(&[b"SET", &value[..], &value[..], b"NX"]);
        data.extend_from_slice(b"PING\r\n");
        assert_eq!(events(&data, 999, 100), [Ok(Err(Excess::Word(value.len()))), ping()]);
    }

    /// The room runs out at each word in turn, as that is declared or while it arrives.
    #[test]
    fn a_refused_set_shows_its_get_wherever_it_is_refused() {
        for (line, reads) in
            [("SET k v GET EX 9", true), ("SET k v get", true), ("SET get get", false)]
        {
            let words = Vec::from_iter(line.split(' '));
            for data in [request(&words), format!("{line}\n").into_bytes()] {
                for (roomy, room) in (0..data.len()).flat_map(|at| (0..250).map(move |it| (at, it)))
                {
                    let (mut parser, mut input) = (Parser::new(), BytesMut::new());
                    let mut is_refused = false;
                    for (at, byte) in data.iter().enumerate() {
                        input.extend([byte]);
                        let room = if at < roomy { MAX_REQUEST } else { room };
                        while let Some(parsed) = parser.parse(&mut input, room).unwrap() {
                            is_refused |= matches!(parsed, Parsed::Refused(_));
                        }
                    }
                    assert_eq!(parser.refused_name.is_some(), is_refused, "{line} {roomy} {room}");
                    assert_eq!(
                        parser.has_discarded_get,
                        is_refused && reads,
                        "{line} {roomy} {room}"
                    );
                }
            }
        }
    }

    #[test]
    fn malformed_input_names_its_fault() {
        for (data, violation) in [
            (&b"*x\r\n"[..], Violation::Count),
            (b"*1\n", Violation::Count),
            (b"*99999999999\r\n", Violation::Count),
            (&[b"*", &[b'1'; 30][..]].concat(), Violation::Count),
            (b"*1\r\n$-1\r\n", Violation::Length),
            (b"*1\r\n$536870913\r\n", Violation::Length),
            (b"*1\r\n*1\r\n", Violation::NotBulk(b'*')),
            (b"*1\r\n$1\r\nabc", Violation::Terminator),
            (b"GET \"a\r\n", Violation::Quotes),
            (&[b'a'; MAX_INLINE], Violation::LongInline),
        ] {
            assert_eq!(whole(data), [Err(violation)]);
        }
    }

    proptest! {
        #[test]
        fn requests_survive_any_cutting(
            requests in vec(vec(vec(any::<u8>(), 0..40), 1..5), 0..8),
            piece in 1..50usize,
        ) {
            let data: Vec<u8> = requests.iter().flat_map(|words| request(words)).collect();
            let expected: Vec<Event> = requests
                .into_iter()
                .map(|words| Ok(Ok(words.into_iter().map(Bytes::from).collect())))
                .collect();
            prop_assert_eq!(events(&data, piece, MAX_REQUEST), expected);
        }

        #[test]
        fn noise_parses_the_same_in_pieces(
            noise in r#"(\*[0-3]\r\n|\$[0-3]\r\n|\$2000\r\n|\r\n|SET |HELLO |[-*$"'\\ a1\n]){0,30}"#,
        ) {
            crate::check_parser(noise.as_bytes());
        }
    }
}
