//! What every engine must do, and then what only the log promises.

mod author;
mod basics;
mod cache;
mod crashes;
mod damage;
mod format;
mod harness;
mod model;
mod space;

/// Makes a test of each of these functions for each engine.
macro_rules! for_each_engine {
    ($($module:ident::$test:ident),* $(,)?) => {
        mod log {
            $(#[test] fn $test() { crate::$module::$test(quorate_store::Engine::Log) })*
        }
        #[cfg(feature = "rocksdb")]
        mod rocksdb {
            $(#[test] fn $test() { crate::$module::$test(quorate_store::Engine::RocksDb) })*
        }
    };
}

for_each_engine!(
    basics::a_commit_is_hidden_until_its_marker_is_written,
    basics::a_failed_commit_poisons_the_writer,
    basics::only_one_opens_a_store,
    basics::foreign_files_are_refused,
    basics::the_largest_records_fit,
    basics::unwanted_slots_are_dropped,
    basics::a_follower_misses_nothing_under_churn,
    model::the_store_acts_as_a_map,
    crashes::a_torn_commit_is_dropped_whole,
    crashes::nothing_saved_is_lost_to_kill_9,
    damage::damage_is_never_read_as_absence,
    damage::damage_among_the_latest_commits_is_not_read_as_the_end,
    damage::the_scrub_finds_damage_and_the_next_open_honours_it,
    space::a_full_disk_refuses_commits_and_recovers,
);
