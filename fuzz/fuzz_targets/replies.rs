//! Edited replies from one replica, fed to a live client and to its peers.
#![no_main]

use quorate_fuzz::Edit;
use quorate_fuzz::cluster::{Edited, play};

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Edit>)| play(Edited::Replies, &input));
