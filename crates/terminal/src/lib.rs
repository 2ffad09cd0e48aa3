//! What every command line shares: values as people type them, output that stays plain text, and
//! a node's data folder, limits and stop signal.

mod node;
mod output;
pub mod typed;

pub use node::{DataFolder, raise_open_file_limit, stop_signal};
pub use output::{Log, complain, inert, json_line, print, print_bytes, print_json, print_table};
