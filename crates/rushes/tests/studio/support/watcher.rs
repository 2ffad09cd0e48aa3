//! A program that prints a line for each event.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};

use super::PATIENCE;

pub struct Watcher {
    pub process: Child,
    pub lines: Receiver<String>,
}

impl Watcher {
    /// Its standard error is among its lines.
    #[track_caller]
    pub fn start(command: &mut Command) -> Watcher {
        let ((output, input), (sender, lines)) = (std::io::pipe().unwrap(), mpsc::channel());
        command.stdin(Stdio::null()).stdout(input.try_clone().unwrap()).stderr(input);
        let mut printed = BufReader::new(output).lines().map_while(Result::ok);
        std::thread::spawn(move || printed.try_for_each(|line| sender.send(line)));
        Watcher { process: command.spawn().unwrap(), lines }
    }

    /// Prints the events that tell of changes, as in `CREATE p/f`.
    #[track_caller]
    pub fn inotifywait(folder: &Path, arguments: &[&str]) -> Watcher {
        let mut command = Command::new("inotifywait");
        let events = "create,modify,close_write,attrib,move,move_self,delete,delete_self";
        command.args(["-m", "--format", "%e %w%f", "-e", events]).args(arguments);
        let watcher = Watcher::start(command.current_dir(folder));
        watcher.until("Watches established");
        watcher
    }

    /// The lines before the next one that has `words` in it.
    #[track_caller]
    pub fn until(&self, words: &str) -> Vec<String> {
        let mut before = Vec::new();
        loop {
            match self.lines.recv_timeout(PATIENCE) {
                Ok(line) if line.contains(words) => return before,
                Ok(line) => before.push(line),
                Err(_) => panic!("never heard {words:?}, but {before:?}"),
            }
        }
    }

    /// Its next lines are exactly these, which are separated by "; ".
    #[track_caller]
    pub fn hears(&self, lines: &str) {
        let mut expected = Vec::from_iter(lines.split("; "));
        let last = expected.pop().unwrap();
        assert_eq!(self.until(last), expected, "before {last}");
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
