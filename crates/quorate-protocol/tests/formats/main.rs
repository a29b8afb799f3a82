//! Properties of the formats, and fixtures that pin them.

mod certificates;
mod codecs;
mod fixtures;
mod lists;
mod maps;
mod merkle;
mod messages;
mod samples;
mod signatures;
mod versions;
