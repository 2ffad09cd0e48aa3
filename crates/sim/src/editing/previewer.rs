//! A thumbnailer: it reads a file the moment that it changes, and again after every start. So a
//! version that is shown before it is recorded is soon seen to go backwards.

use std::rc::Rc;

use rushes_drive::NodeId;
use rushes_ledger::Name;

use super::artist::STEADY_FILES;
use super::mount::{Location, Process};
use super::workstation::Run;

pub const PROGRAM: &str = "tumblerd";

pub async fn look_at(run: Rc<Run>, folder: NodeId, name: Name) {
    // A conflict's side is no version of its file, so it says nothing about their order.
    if !name.to_string().contains(" (conflict") {
        let path = format!("*/{name}");
        _ = Process::new(run, PROGRAM).read(&Location { folder, name, path }).await;
    }
}

pub async fn look_around(run: Rc<Run>) {
    let process = Process::new(run, PROGRAM);
    for path in STEADY_FILES {
        if let Ok(at) = process.locate(path).await {
            _ = process.read(&at).await;
        }
    }
}
