//! Key, map and configuration files.
